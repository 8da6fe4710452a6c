"""SIGHUP renews and revokes certificates without a restart."""

import os
import signal
import ssl

import pymysql
import pytest

from harness import query_value, run_tenantdb, wait_until
from harness.admin_port import make_tls_context, send_request


def offer_tls(member, holder):
    member.configure({"sql.certificate": f"../certificates/{holder}.pem",
                      "sql.private_key": f"../certificates/{holder}.key"})


def test_sighup_reloads_valid_certificates_only(make_cluster):
    cluster = make_cluster(server_count=1, start=False)
    server = cluster.servers[0]
    offer_tls(server, "s0")
    cluster.start()
    account = cluster.create_account()
    directory = cluster.directory / "certificates"

    def read_expiry():
        return server.read_metrics()[
            'tenantdb_certificate_expiry_timestamp_seconds{setting="tls.certificate"}']

    old_expiry = read_expiry()
    open_connection = account.connect(ssl=make_tls_context(None))
    run_tenantdb("certificate", "issue", "renewed", "--role", "server", "--directory", directory,
                 "--host", "127.0.0.1", "--days", 100)
    offer_tls(server, "renewed")
    server.configure({"tls.certificate": "../certificates/renewed.pem"})
    os.kill(server.pid, signal.SIGHUP)
    wait_until(lambda: "keeping the previous certificates" in server.read_log())
    server.configure({"tls.private_key": "../certificates/renewed.key"})
    run_tenantdb("certificate", "issue", "billing", "--role", "monitor", "--directory", directory)
    admin_port, context = server.get_port("admin.listen"), make_tls_context(directory, "billing")
    assert send_request(admin_port, context, "/metrics")[0] == 200
    run_tenantdb("certificate", "revoke", "billing", "--directory", directory)
    os.kill(server.pid, signal.SIGHUP)
    wait_until(lambda: "reloaded the certificates" in server.read_log())
    with pytest.raises(OSError):
        send_request(admin_port, context, "/metrics")
    with pymysql.connect(host="127.0.0.1", port=server.sql_port, user=account.name,
                         password=account.password, ssl=make_tls_context(None)) as connection:
        certificate = ssl.DER_cert_to_PEM_cert(connection._sock.getpeercert(True))
    assert certificate == (directory / "renewed.pem").read_text()
    assert query_value(open_connection, "SELECT 1") == 1
    assert read_expiry() < old_expiry
