"""Certificates: who may use each port, roles, and revocation."""

import http.client
import re
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path
from typing import Callable

import pytest
import toml

from harness import Cluster, query_rows, run_tenantdb, wait_until
from harness.admin_port import make_tls_context, send_request
from harness.directory_loss import Ledger
from harness.etcd_client import run_etcd_client

MakeCluster = Callable[..., Cluster]
REPOSITORY = Path(__file__).parents[2]


def issue_certificate(cluster: Cluster, holder: str, role: str) -> Path:
    """Returns a directory for --cluster that uses the new certificate."""
    certificates = cluster.directory / "certificates"
    run_tenantdb("certificate", "issue", holder, "--role", role, "--directory", certificates)
    settings = toml.load(cluster.directory / "cluster.toml")
    settings["tls"] = {
        "authority": f"{certificates}/authority.pem",
        "certificate": f"{certificates}/{holder}.pem",
        "private_key": f"{certificates}/{holder}.key",
    }
    directory = cluster.directory / holder
    directory.mkdir()
    (directory / "cluster.toml").write_text(toml.dumps(settings))
    return directory


@pytest.fixture(scope="module")
def foreign_certificates(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("foreign")
    run_tenantdb("certificate", "create-authority", "--directory", directory)
    run_tenantdb("certificate", "issue", "operator", "--role=operator", "--directory", directory)
    return directory


def test_owner_gives_up_its_accounts_before_its_certificate_expires(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2, gateway_count=1)
    ledger = Ledger(cluster)
    for server in cluster.servers:
        server.pause()
    cluster.stop(force=True)
    certificates = cluster.directory / "certificates"
    (tmp_path / "index").touch()
    (tmp_path / "ca.cnf").write_text(
        "[ca]\ndefault_ca=main\n[main]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\n"
        "default_md=sha256\npolicy=names\ncopy_extensions=copyall\npreserve=yes\n"
        "[names]\ncommonName=supplied\n")
    for command in (
        ["x509", "-x509toreq", "-copy_extensions", "copyall", "-in", certificates / "s0.pem",
         "-key", certificates / "s0.key", "-out", "csr"],
        ["ca", "-batch", "-notext", "-config", "ca.cnf", "-cert", certificates / "authority.pem",
         "-keyfile", certificates / "authority.key", "-in", "csr", "-out", certificates / "s0.pem",
         "-enddate", time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + 60))],
    ):
        subprocess.run(["openssl", *command], cwd=tmp_path, check=True, capture_output=True)
    cluster.start()
    wait_until(lambda: ledger.account.get_owner() == "s1", "the account has moved")
    ledger.assert_complete("g0")


def test_admin_api_and_etcd_require_the_clusters_credentials(
    cluster: Cluster, foreign_certificates: Path
) -> None:
    port = cluster.servers[0].get_port("admin.listen")
    own_context = make_tls_context(cluster.directory / "certificates")
    assert send_request(port, own_context, "/v1/copies/list", "{}")[0] == 200
    for context in (None, make_tls_context(None), make_tls_context(foreign_certificates)):
        with pytest.raises((OSError, http.client.HTTPException)):
            send_request(port, context, "/v1/copies/list", "{}")

    assert run_etcd_client(cluster, "operator", "etcdctl", "get", "key").returncode == 0
    etcd_port = int(cluster.servers[0].get_setting("directory.endpoints")[0].rpartition(":")[2])
    assert send_request(etcd_port, own_context, "/version")[0] == 200
    for context in (None, make_tls_context(None), make_tls_context(foreign_certificates)):
        with pytest.raises((OSError, http.client.HTTPException)):
            send_request(etcd_port, context, "/version")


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
        own_context = make_tls_context(cluster.directory / "certificates", "etcd0")
        assert send_request(port, own_context, target)[0] == 200
        for context in (None, make_tls_context(None), make_tls_context(foreign_certificates)):
            with pytest.raises((OSError, http.client.HTTPException)):
                send_request(port, context, target)


def test_peer_rpc_requires_the_clusters_credentials(
    cluster: Cluster, foreign_certificates: Path
) -> None:
    def read_from_peer_port(context: ssl.SSLContext, timeout: float) -> bytes:
        address = ("127.0.0.1", cluster.servers[0].get_port("rpc.listen"))
        with context.wrap_socket(socket.create_connection(address)) as peer:
            peer.settimeout(timeout)
            return peer.recv(4)

    for certificates in (None, foreign_certificates):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            read_from_peer_port(make_tls_context(certificates), 60)
    context = make_tls_context(cluster.directory / "certificates", "s1")
    assert read_from_peer_port(context, 60) == b"TDBR"


def test_other_users_cannot_read_keys_or_data(cluster: Cluster) -> None:
    paths = [*cluster.directory.glob("certificates/*.key"), cluster.servers[0].data_directory]
    assert len(paths) > 3 and all(path.stat().st_mode & 0o077 == 0 for path in paths)


def test_certificates_are_never_replaced(foreign_certificates: Path) -> None:
    names = ["operator", "../operator", "revoked"]
    for command in [["create-authority"], *(["issue", name, "--role=operator"] for name in names)]:
        arguments = ["certificate", *command, "--directory", foreign_certificates]
        assert run_tenantdb(*arguments, check=False).returncode == 1


@pytest.mark.parametrize("role", ["server", "gateway", "monitor", "etcd"])
def test_only_operators_use_the_admin_api(cluster: Cluster, role: str, tmp_path: Path) -> None:
    account = cluster.create_account(server="s0")
    directory = issue_certificate(cluster, f"other-{role}", role)
    for command in (
        ["snapshot", "create", account.name, "--output", tmp_path / "snapshot"],
        ["move", account.name, "--to", "s1"],
    ):
        result = run_tenantdb("--cluster", directory, *command, check=False)
        assert result.returncode == 1 and f"role={role} expected=operator" in result.stderr
    assert account.get_owner() == "s0"
    context = make_tls_context(cluster.directory / "certificates", f"other-{role}")
    assert send_request(cluster.servers[0].get_port("admin.listen"), context, "/metrics")[0] == 200


def test_check_refuses_credentials_that_fail_every_handshake(
    make_cluster: MakeCluster, foreign_certificates: Path, tmp_path: Path
) -> None:
    cluster = make_cluster(start=False, server_count=2)
    own = cluster.directory / "certificates"
    run_tenantdb("certificate", "issue", "s0", "--role=server", "--directory", foreign_certificates)
    run_tenantdb("certificate", "revoke", "s1", "--directory", own)
    for command in (
        ["genrsa", "-out", tmp_path / "rsa.key"],
        ["req", "-new", "-key", own / "s0.key", "-subj", "/CN=server", "-out", tmp_path / "csr"],
        ["x509", "-req", "-in", tmp_path / "csr", "-CA", own / "authority.pem", "-CAkey",
         own / "authority.key", "-days", "-1", "-out", tmp_path / "expired.pem"],
    ):
        subprocess.run(["openssl", *command], check=True, capture_output=True)

    def check_settings(**settings: Path) -> str:
        result = run_tenantdb(
            "server", "--config", cluster.servers[0].configuration_path, "--check",
            *(f"--set={name.replace('_', '.', 1)}={path}" for name, path in settings.items()),
            check=False,
        )
        assert bool(result.returncode) == bool(result.stderr)
        return result.stderr

    assert check_settings(sql_certificate=own / "s0.pem", sql_private_key=own / "s0.key") == ""
    assert "has expired" in check_settings(tls_certificate=tmp_path / "expired.pem")
    assert "has expired" in check_settings(
        sql_certificate=tmp_path / "expired.pem", sql_private_key=own / "s0.key")
    assert "matches the certificate" in check_settings(
        sql_certificate=own / "s0.pem", sql_private_key=tmp_path / "rsa.key")
    assert "certificate revoked" in check_settings(
        tls_certificate=own / "s1.pem", tls_private_key=own / "s1.key")
    assert "issuer certificate" in check_settings(
        tls_certificate=foreign_certificates / "s0.pem",
        tls_private_key=foreign_certificates / "s0.key")
    assert "CRL" in check_settings(tls_revocation_list=foreign_certificates / "revoked.pem")


def test_holder_of_a_certificate_cannot_issue_another(cluster: Cluster, tmp_path: Path) -> None:
    own = cluster.directory / "certificates"
    certificate = subprocess.check_output([
        "openssl", "req", "-x509", "-key", own / "operator.key", "-subj", "/CN=operator",
        "-CA", own / "s1.pem", "-CAkey", own / "s1.key",
    ], text=True)
    (tmp_path / "operator.pem").write_text(certificate + (own / "s1.pem").read_text())
    shutil.copy(own / "operator.key", tmp_path)
    context = make_tls_context(tmp_path)
    with pytest.raises((OSError, http.client.HTTPException)):
        send_request(cluster.servers[0].get_port("admin.listen"), context, "/metrics")


def test_process_refuses_a_certificate_of_another_role(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    for kind, holder, exit_code in [
        ("server", "g0", 1), ("gateway", "operator", 1), ("gateway", "s0", 0)
    ]:
        path = cluster.directory / "certificates" / holder
        result = run_tenantdb(
            kind, "--config", cluster.servers[0].configuration_path, "--check",
            f"--set=tls.certificate={path}.pem", f"--set=tls.private_key={path}.key", check=False,
        )
        assert result.returncode == exit_code
        assert ("wrong role" in result.stderr) == bool(exit_code)


def test_revoked_certificate_is_refused(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1)
    certificates, server = cluster.directory / "certificates", cluster.servers[0]
    holders = ["first", "second"]
    for holder in holders:
        directory = issue_certificate(cluster, holder, "operator")
        run_tenantdb("--cluster", directory, "account", "list")
        run_tenantdb("certificate", "revoke", holder, "--directory", certificates)
    # etcd reads the list at each connection, and a server at its start.
    assert run_tenantdb("--cluster", directory, "account", "list", check=False).returncode == 1
    server.restart()
    for holder in holders:
        with pytest.raises(OSError):
            send_request(
                server.get_port("admin.listen"), make_tls_context(certificates, holder), "/metrics"
            )
    cluster.create_account().execute("CREATE DATABASE d")


def test_server_restricts_an_etcd_that_has_lost_its_data(make_cluster: MakeCluster) -> None:
    def is_write_denied() -> bool:
        result = run_etcd_client(cluster, "etcd0", "etcdctl", "put", "key", "value")
        return "permission denied" in result.stderr

    cluster = make_cluster(server_count=1)
    etcd = cluster.etcd_members[0]
    command = Path(f"/proc/{etcd.pid}/cmdline").read_text().split("\0")[:-1]
    etcd.kill()
    shutil.rmtree(etcd.directory / "data")
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:  # Without the launcher.
        try:
            wait_until(is_write_denied, "access control is enabled")
        finally:
            process.kill()


def test_etcd_refuses_gateways_and_monitors_even_without_access_control(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(server_count=2, gateway_count=1)
    issue_certificate(cluster, "prometheus", "monitor")
    for server in cluster.servers:
        server.kill()  # A running server would enable access control again.
    run_etcd_client(cluster, "operator", "etcdctl", "auth", "disable").check_returncode()
    for holder, is_accepted in (("etcd0", True), ("g0", False), ("prometheus", False)):
        for command in (["put", "key", "value"], ["lease", "grant", "60"]):
            timeout = "--command-timeout=" + ("30s" if is_accepted else "2s")
            result = run_etcd_client(cluster, holder, "etcdctl", timeout, *command)
            assert (result.returncode == 0) == is_accepted, result.stderr
    assert "incompatible key usage" in cluster.etcd_members[0].read_log()

    cluster.stop()
    cluster.start()
    account = cluster.create_account(server="s0")
    with account.connect(server="g0") as connection:
        query_rows(connection, "SET @value = 7")
        account.move_to("s1")
        assert query_rows(connection, "SELECT @value") == [(7,)]


def test_gateway_certificate_of_an_earlier_release_cannot_use_etcd(cluster: Cluster) -> None:
    certificates = cluster.directory / "certificates"
    # Such a certificate does not restrict its key usage, so etcd accepts the connection.
    subprocess.run([
        "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway",
        "-CA", certificates / "authority.pem", "-CAkey", certificates / "authority.key",
        "-keyout", certificates / "legacy.key", "-out", certificates / "legacy.pem",
    ], check=True, capture_output=True)
    for command in (["get", "key"], ["put", "key", "value"], ["del", "key"]):
        assert "permission denied" in run_etcd_client(cluster, "legacy", "etcdctl", *command).stderr


def test_etcd_refuses_a_key_that_a_second_authority_has_revoked(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=1)
    certificates = cluster.directory / "certificates"
    run_tenantdb("certificate", "create-authority", "--directory", tmp_path)
    for name in ("valid", "leaked"):
        run_tenantdb("certificate", "issue", name, "--role", "operator", "--directory", tmp_path)
        for suffix in ("pem", "key"):
            shutil.copy(tmp_path / f"{name}.{suffix}", certificates)
    run_tenantdb("certificate", "revoke", "leaked", "--directory", tmp_path)
    for name in ("authority.pem", "revoked.pem"):
        with open(certificates / name, "a") as file:
            file.write((tmp_path / name).read_text())
    cluster.etcd_members[0].restart()
    run_etcd_client(cluster, "valid", "etcdctl", "get", "key").check_returncode()
    assert run_etcd_client(cluster, "leaked", "etcdctl", "get", "key").returncode != 0
    run_tenantdb("certificate", "merge-lists", "--directory", certificates)
    assert (certificates / "revoked.etcd").read_text().count("BEGIN X509 CRL") == 1


def test_gateway_reads_the_directory_through_any_of_its_servers(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=3, gateway_count=1, copies=1)
    accounts = [cluster.create_account(server="s2") for _ in range(2)]
    cluster.servers[0].kill()
    cluster.servers[1].pause()
    for account in accounts:
        with account.connect(server="g0") as connection:
            assert query_rows(connection, "SELECT 1") == [(1,)]


def test_gateway_without_directory_servers_is_refused_or_migrated(
    make_cluster: MakeCluster,
) -> None:
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    path, certificates = cluster.gateways[0].configuration_path, cluster.directory / "certificates"
    settings = toml.load(path)
    del settings["directory"]["servers"]
    path.write_text(toml.dumps(settings))
    result = run_tenantdb("gateway", "--config", path, "--check", check=False)
    assert result.returncode == 1 and "directory.servers" in result.stderr
    for suffix in ("pem", "key"):
        shutil.copy(certificates / f"g0.{suffix}", certificates / f"former.{suffix}")

    cluster.start()
    with cluster.create_account().connect(server="g0") as connection:
        assert query_rows(connection, "SELECT 1") == [(1,)]
    with pytest.raises(OSError):
        port = cluster.servers[0].get_port("admin.listen")
        send_request(port, make_tls_context(certificates, "former"), "/metrics")
