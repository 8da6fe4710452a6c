"""Configuration files, credentials, monitoring and logs of the server process."""

import http.client
import json
import re
import socket
import ssl
from pathlib import Path
from typing import Callable, Optional

import pytest

from harness import Account, Cluster, run_tenantdb, wait_until

MakeCluster = Callable[..., Cluster]
REPOSITORY = Path(__file__).parents[2]


def make_tls_context(directory: Optional[Path]) -> ssl.SSLContext:
    """Presents the operator certificate in `directory`, if any."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if directory:
        context.load_cert_chain(directory / "operator.pem", directory / "operator.key")
    return context


def send_request(
    port: int, context: Optional[ssl.SSLContext], target: str, body: Optional[str] = None
) -> tuple[int, str]:
    connection = (
        http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=60) if context
        else http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    )
    try:
        connection.request("GET" if body is None else "POST", target, body)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def call_admin_api(cluster: Cluster, target: str, body: Optional[str] = None) -> tuple[int, str]:
    context = make_tls_context(cluster.directory / "certificates")
    return send_request(cluster.servers[0].get_port("admin.listen"), context, target, body)


@pytest.fixture(scope="module")
def foreign_certificates(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("foreign")
    run_tenantdb("certificate", "create-authority", "--directory", directory)
    run_tenantdb("certificate", "issue", "operator", "--directory", directory)
    return directory


@pytest.fixture
def configuration_path(make_cluster: MakeCluster) -> Path:
    return make_cluster(start=False, server_count=1).servers[0].configuration_path


def test_admin_api_and_etcd_require_the_clusters_credentials(
    cluster: Cluster, foreign_certificates: Path
) -> None:
    server = cluster.servers[0]
    etcd_port = int(server.get_setting("directory.endpoints")[0].rpartition(":")[2])
    for port, target, body in (
        (server.get_port("admin.listen"), "/v1/copies/list", "{}"),
        (etcd_port, "/v3/kv/range", '{"key": "YQ=="}'),
    ):
        own_context = make_tls_context(cluster.directory / "certificates")
        assert send_request(port, own_context, target, body)[0] == 200
        for context in (None, make_tls_context(None), make_tls_context(foreign_certificates)):
            with pytest.raises((OSError, http.client.HTTPException)):
                send_request(port, context, target, body)


def test_gateway_and_etcd_peer_ports_require_the_clusters_credentials(
    make_cluster: MakeCluster, foreign_certificates: Path
) -> None:
    cluster = make_cluster(server_count=1, gateway_count=1)
    etcd_command = Path(f"/proc/{cluster.etcd_members[0].pid}/cmdline").read_text()
    match = re.search(r"listen-peer-urls=https://127.0.0.1:(\d+)", etcd_command)
    assert match
    for port, target in (
        (cluster.gateways[0].get_port("admin.listen"), "/metrics"), (int(match[1]), "/members"),
    ):
        own_context = make_tls_context(cluster.directory / "certificates")
        assert send_request(port, own_context, target)[0] == 200
        for context in (None, make_tls_context(None), make_tls_context(foreign_certificates)):
            with pytest.raises((OSError, http.client.HTTPException)):
                send_request(port, context, target)


def test_peer_rpc_requires_the_clusters_credentials(
    cluster: Cluster, foreign_certificates: Path
) -> None:
    def read_from_peer_port(certificates: Optional[Path], timeout: float) -> None:
        address = ("127.0.0.1", cluster.servers[0].get_port("rpc.listen"))
        with make_tls_context(certificates).wrap_socket(socket.create_connection(address)) as peer:
            peer.settimeout(timeout)
            peer.recv(1)

    for certificates in (None, foreign_certificates):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            read_from_peer_port(certificates, 60)
    with pytest.raises(TimeoutError):  # The server waits for the caller's first frame.
        read_from_peer_port(cluster.directory / "certificates", 0.5)


def test_other_users_cannot_read_keys_or_data(cluster: Cluster) -> None:
    paths = [*cluster.directory.glob("certificates/*.key"), cluster.servers[0].data_directory]
    assert len(paths) > 3 and all(path.stat().st_mode & 0o077 == 0 for path in paths)


def test_certificates_are_never_replaced(foreign_certificates: Path) -> None:
    for command in (["create-authority"], ["issue", "operator"], ["issue", "../operator"]):
        arguments = ["certificate", *command, "--directory", foreign_certificates]
        assert run_tenantdb(*arguments, check=False).returncode == 1


@pytest.mark.parametrize("target, body, message", [
    ("/v1/account/show", "{", "JSON"), ("/v1/account/show", "[]", "JSON object"),
    ("/v1/account/show", '{"account": 7}', "account"), ("/v1/account/show", None, "POST"),
    ("/v1/unknown", "{}", "/v1/unknown"), ("/v1/account/show", "x" * 100_000, "exceed"),
], ids=range(6))
def test_malformed_admin_request(
    cluster: Cluster, target: str, body: Optional[str], message: str
) -> None:
    status, text = call_admin_api(cluster, target, body)
    assert status == 400 and message in json.loads(text)["error"]["message"]


def test_metrics_name_no_account_and_cover_the_alerts(cluster: Cluster, account: Account) -> None:
    account.execute("CREATE DATABASE d")
    status, text = call_admin_api(cluster, "/metrics")
    samples = dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    assert status == 200 and account.name not in text
    assert float(samples["tenantdb_commits_total"]) > 0
    assert float(samples['tenantdb_copies{role="owner"}']) > 0
    alerts = (REPOSITORY / "packaging/alerts.yml").read_text()
    names = {name.partition("{")[0] for name in samples}
    assert set(re.findall(r"\b(?:tenantdb|process)_\w+", alerts)) <= names


def test_monitoring_port_and_structured_log(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(start=False, server_count=1, settings={
        "log.format": "json", "log.level": "debug", "sql.slow_query_threshold": "1us",
    })
    server, port = cluster.servers[0], cluster.base_port + 60
    server.configure({"metrics.listen": f"127.0.0.1:{port}"})
    starter = cluster.spawn("cluster", "start-server", "s0", "--data-dir", cluster.directory)
    assert wait_until(lambda: send_request(port, None, "/healthz"), ignored=(OSError,))[0] == 200
    assert send_request(port, None, "/readyz") == (503, "starting\n")
    cluster.etcd_members[0].start()
    assert starter.wait() == 0
    assert send_request(port, None, "/readyz") == (200, "ready\n")
    assert "tenantdb_ready 1" in send_request(port, None, "/metrics")[1]
    assert send_request(port, None, "/v1/copies/list", "{}")[0] == 404

    account = cluster.create_account(password="secret-1")
    account.execute("CREATE USER extra IDENTIFIED BY 'secret-2'", "SELECT 'secret-3'")
    cluster.run("restore", "copy", "--from-account", account.name, "--password", "secret-4")
    entries = [json.loads(line) for line in server.read_log().splitlines()]
    slow_queries = [entry["fields"] for entry in entries if entry["event"] == "slow query"]
    assert slow_queries and {fields["account"] for fields in slow_queries} == {account.name}
    assert "secret" not in server.read_log() + cluster.etcd_members[0].read_log()


def test_configuration_with_byte_order_mark_and_crlf(configuration_path: Path) -> None:
    text = configuration_path.read_text().replace("\n", "\r\n\r\n")
    configuration_path.write_text("\ufeff" + text, newline="")
    run_tenantdb("server", "--config", configuration_path, "--check")


@pytest.mark.parametrize("addition, message", [
    ("[storage]\nblock_cash = 1", "storage.block_cash: unknown setting"),
    ("[storage]\nblock_cache = '1 parsec'", "storage.block_cache: expected a size"),
    ("[replication]\ncopies = 3", "replication.copies: expected 1 to 2, found 3"),
    ("[replication]\nlease_duration = 800", "replication.lease_duration: expected a duration"),
    ("[replication]\nlease_duration = '20ms'", "standby_timeout < lease_duration"),
    ("[log\n", "tenantdb.toml:"),
])
def test_invalid_configuration_is_refused_by_name(
    configuration_path: Path, addition: str, message: str
) -> None:
    configuration_path.write_text(f"{configuration_path.read_text()}{addition}\n")
    result = run_tenantdb("server", "--config", configuration_path, check=False)
    assert result.returncode == 1 and message in result.stderr


def test_check_reads_the_certificate_for_clients(configuration_path: Path) -> None:
    result = run_tenantdb(
        "server", "--config", configuration_path, "--check", "--set=sql.certificate=missing.pem",
        "--set=sql.private_key=missing.key", check=False,
    )
    assert result.returncode == 1 and "missing.pem" in result.stderr


def test_flags_override_the_file(configuration_path: Path) -> None:
    arguments = ["server", "--config", configuration_path, "--check", "--set=rpc.listen=0.0.0.0:1"]
    assert "rpc.advertise" in run_tenantdb(*arguments, check=False).stderr
    run_tenantdb(*arguments, "--set=rpc.advertise=127.0.0.1:1")


def test_manual_lists_every_setting_with_its_default() -> None:
    manual = (REPOSITORY / "docs/configuration.md").read_text()
    assert run_tenantdb("default-config").stdout in manual
