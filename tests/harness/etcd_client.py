"""etcd's own command line, with the certificates of a local cluster."""

import collections
import http.client
import ssl
import subprocess
from contextlib import closing

import toml

from harness.cluster import Cluster

# Each value is a prefix of the names of etcd's metrics.
OPERATION_METRICS = {
    "etcd_requests": 'grpc_server_started_total{grpc_method="',
    "etcd_write_requests": "etcd_server_proposals_committed_total",
    "etcd_keys_read": "etcd_mvcc_range_total",
    "etcd_puts": "etcd_mvcc_put_total",
    "etcd_deletes": "etcd_mvcc_delete_total",
    "etcd_received_bytes": "etcd_network_client_grpc_received_bytes_total",
}


def run_etcd_client(
    cluster: Cluster, holder: str, *command: object
) -> "subprocess.CompletedProcess[str]":
    certificates = cluster.directory / "certificates"
    environment = {
        "PATH": "/usr/bin:/bin",
        "ETCDCTL_ENDPOINTS": "https://" + cluster.servers[0].get_setting("directory.endpoints")[0],
        "ETCDCTL_CACERT": f"{certificates}/authority.pem",
        "ETCDCTL_CERT": f"{certificates}/{holder}.pem",
        "ETCDCTL_KEY": f"{certificates}/{holder}.key",
    }
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def count_etcd_operations(cluster: Cluster) -> "collections.Counter[str]":
    """Returns the first member's totals. The keys read include those of conditions."""
    certificates = cluster.directory / "certificates"
    context = ssl.create_default_context(cafile=certificates / "authority.pem")
    context.load_cert_chain(certificates / "operator.pem", certificates / "operator.key")
    address = toml.load(cluster.directory / "cluster.toml")["directory"]["endpoints"][0]
    with closing(http.client.HTTPSConnection(address, context=context)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    return collections.Counter({
        key: round(sum(float(line.rpartition(" ")[2]) for line in lines if line.startswith(prefix)))
        for key, prefix in OPERATION_METRICS.items()
    })
