"""Configuration files, monitoring and logs of the server process."""

import json
import re
import resource
import ssl
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Callable, Optional

import pymysql
import pytest
import toml

from harness import Account, Cluster, run_tenantdb, wait_until
from harness.admin_port import make_tls_context, send_request
from harness.background import run_in_background

MakeCluster = Callable[..., Cluster]
REPOSITORY = Path(__file__).parents[2]


def call_admin_api(cluster: Cluster, target: str, body: Optional[str] = None) -> tuple[int, str]:
    context = make_tls_context(cluster.directory / "certificates")
    return send_request(cluster.servers[0].get_port("admin.listen"), context, target, body)


@pytest.fixture
def configuration_path(make_cluster: MakeCluster) -> Path:
    """A valid file without the tables that the tests append."""
    path = make_cluster(start=False, server_count=1).servers[0].configuration_path
    document = toml.load(path)
    del document["storage"]
    path.write_text(toml.dumps(document))
    return path


@pytest.mark.parametrize("target, body, message", [
    ("/v1/account/show", "{", "JSON"), ("/v1/account/show", "[]", "JSON object"),
    ("/v1/account/show", '{"account": 7}', "account"), ("/v1/account/show", None, "POST"),
    ("/v1/unknown", "{}", "/v1/unknown"), ("/v1/account/show", "x" * (2**20 + 1), "exceed"),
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
    assert "tenantdb_accounts_committing_alone" in alerts
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert all(f"`{name}`" in manual for name in re.findall(r"alert: Tenantdb(\w+)", alerts))


@pytest.mark.parametrize("setting", ["tls.authority", "tls.certificate"])
def test_certificate_expiry_metric(cluster: Cluster, setting: str) -> None:
    server = cluster.servers[0]
    path = server.directory / server.get_setting(setting)
    output = subprocess.check_output(["openssl", "x509", "-enddate", "-noout", "-in", path])
    expected = ssl.cert_time_to_seconds(output.decode().strip().removeprefix("notAfter="))
    name = f'tenantdb_certificate_expiry_timestamp_seconds{{setting="{setting}"}}'
    assert server.read_metrics()[name] == expected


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
    ("[replication]\ncopies = 4", "replication.copies: expected 1 to 3, found 4"),
    ("[replication]\nlease_duration = 800", "replication.lease_duration: expected a duration"),
    ("[replication]\nlease_duration = '20ms'", "standby_timeout < replication.lease_duration"),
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


def test_descriptor_table_need_not_grow_under_load(cluster: Cluster) -> None:
    status = Path(f"/proc/{cluster.servers[0].pid}/status").read_text()
    table_size = int(status.partition("FDSize:")[2].split()[0])
    assert table_size >= min(8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1])


def test_connections_leave_file_descriptors_for_the_wal(make_cluster):
    cluster = make_cluster(server_count=1)
    account, server = cluster.create_account(), cluster.servers[0]
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (body LONGBLOB)")
    with ExitStack() as stack:
        writer = stack.enter_context(account.connect("d"))
        resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (400, 400))
        with pytest.raises(pymysql.OperationalError, match="1040"):
            for _ in range(400):
                stack.enter_context(account.connect(server="s0"))
        for _ in range(40):
            writer.cursor().execute("INSERT INTO t VALUES (REPEAT('x', 1000000))")
        cluster.run("status", "--check")


def test_wal_waits_for_a_free_file_descriptor(make_cluster):
    cluster = make_cluster(server_count=1)
    account, server = cluster.create_account(), cluster.servers[0]
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (body LONGBLOB)")
    limits = resource.prlimit(server.pid, resource.RLIMIT_NOFILE)

    def restore_limit(_):
        try:
            wait_until(lambda: "the WAL waits for a file descriptor" in server.read_log())
        finally:
            resource.prlimit(server.pid, resource.RLIMIT_NOFILE, limits)

    with account.connect("d") as writer:
        statement = "INSERT INTO t VALUES (REPEAT('x', 20000))"
        for _ in range(200):
            writer.cursor().execute(statement)
        # UndefinedBehaviorSanitizer needs a pipe for its first check of each dynamic type, so the
        # server's periodic check of its sessions must run once while descriptors are available.
        writer.cursor().execute("DO SLEEP(1.5)")
        resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (1, limits[1]))
        with run_in_background(restore_limit):
            for _ in range(800):
                writer.cursor().execute(statement)
    assert account.execute("SELECT COUNT(*) FROM d.t") == [(1000,)]
    account.verify()
