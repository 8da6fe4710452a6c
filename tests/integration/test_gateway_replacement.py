"""`gateway --replace`, reloading certificates, and a gateway's start without etcd."""

import os
import signal
import ssl
import subprocess
from contextlib import ExitStack

import pymysql
import pytest

from harness import query_rows, query_value, run_tenantdb, wait_until
from harness.admin_port import call_api
from harness.background import run_in_background
from harness.commands import make_command
from harness.sql import open_connection
from harness.writers import create_counter_account, keep_counting


@pytest.fixture
def replace_gateway(tmp_path):
    """Starts `gateway --replace`, and returns the process once it is ready or has failed."""
    processes = []

    def start_process(gateway, *arguments):
        log_path = tmp_path / f"gateway{len(processes)}.log"
        with open(log_path, "w") as log:
            processes.append(subprocess.Popen(make_command(
                "gateway", "--config", gateway.configuration_path, "--replace", *arguments),
                stderr=log))
        wait_until(lambda: "ready:" in log_path.read_text() or processes[-1].poll() is not None)
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


def offer_tls(member, holder):
    member.configure({"sql.certificate": f"../certificates/{holder}.pem",
                      "sql.private_key": f"../certificates/{holder}.key"})


def make_tls_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context


def list_gateways(cluster):
    return {(row["pid"], row["state"]) for row in cluster.run_json("status")["gateways"]}


def test_sessions_and_new_connections_continue_through_replacements(make_cluster, replace_gateway):
    cluster = make_cluster(server_count=2, gateway_count=1)
    gateway = cluster.gateways[0]
    account, other_account = (create_counter_account(cluster, "s0") for _ in range(2))

    def load_pages(stop_event):
        while not stop_event.is_set():
            with other_account.connect("site", "g0") as page:
                query_rows(page, "SELECT value FROM counter")

    connection = account.connect("site", "g0")
    for statement in ["SET @name = 'kept'", "CREATE TEMPORARY TABLE draft AS SELECT 7 AS id",
                      "DO GET_LOCK('job', 0)", "BEGIN", "UPDATE counter SET value = 5"]:
        query_rows(connection, statement)
    expected_id = query_value(connection, "SELECT CONNECTION_ID()")
    with keep_counting([other_account]), run_in_background(load_pages):
        first = replace_gateway(gateway)
        wait_until(lambda: not gateway.is_running(), "the first process has exited")
        occupied_address = f"metrics.listen=127.0.0.1:{cluster.base_port}"
        assert replace_gateway(gateway, "--set", occupied_address).wait() == 1
        second = replace_gateway(gateway)
        assert first.wait(timeout=60) == 0
    assert query_rows(connection, (
        "SELECT @name, (SELECT id FROM draft), IS_USED_LOCK('job'), CONNECTION_ID(), value "
        "FROM counter")) == [("kept", 7, expected_id, expected_id, 5)]
    assert account.execute("SELECT value FROM site.counter") == [(0,)]
    query_rows(connection, "COMMIT")
    assert account.execute("SELECT value FROM site.counter") == [(5,)]
    wait_until(lambda: list_gateways(cluster) == {(second.pid, "ready")})
    status = cluster.run_json("status")
    assert status["gateways"][0]["build"] == status["servers"][0]["build"] != ""


def test_transferred_transaction_survives_a_failover(make_cluster, replace_gateway):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_counter_account(cluster, "s0")
    connection = account.connect("site", "g0")
    query_rows(connection, "BEGIN")
    query_rows(connection, "UPDATE counter SET value = value + 1")
    replace_gateway(cluster.gateways[0])
    wait_until(lambda: not cluster.gateways[0].is_running())
    cluster.servers[0].kill()
    query_rows(connection, "COMMIT")
    assert query_value(connection, "SELECT value FROM counter") == 1


PHP_CLIENT = """
$link = new mysqli('127.0.0.1', $argv[1], 'test-password', 'site', (int) $argv[2]);
$statement = $link->prepare('SELECT ? + value FROM counter');
$statement->bind_param('i', $number);
foreach ([1, 2] as $number) {
    $statement->execute();
    echo $statement->get_result()->fetch_row()[0], "\\n";
    fgets(STDIN);
}
$link->change_user($argv[1], 'test-password', 'site');
echo $link->query('SELECT 3')->fetch_row()[0], "\\n";
"""


def test_prepared_statements_follow_and_tls_connections_stay(make_cluster, replace_gateway):
    cluster = make_cluster(server_count=1, gateway_count=1, start=False)
    gateway = cluster.gateways[0]
    offer_tls(gateway, "g0")
    cluster.start()
    account = create_counter_account(cluster, "s0")
    old_pid = gateway.pid
    with ExitStack() as stack:
        client = stack.enter_context(subprocess.Popen(
            ["php", "-r", PHP_CLIENT, account.name, str(gateway.sql_port)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        assert client.stdout.readline() == "1\n"
        with account.connect("site", "g0", ssl=make_tls_context()) as private_connection:
            successor = replace_gateway(gateway)
            wait_until(lambda: list_gateways(cluster) == {
                (old_pid, "replaced"), (successor.pid, "ready")})
            assert query_value(private_connection, "SELECT value FROM counter") == 0
        wait_until(lambda: not gateway.is_running())
        assert client.communicate("\n\n")[0] == "2\n3\n"


def test_compressed_connection_stays(make_cluster, replace_gateway):
    cluster = make_cluster(server_count=1, gateway_count=1)
    gateway, account = cluster.gateways[0], cluster.create_account()
    command = ["mariadb", "--no-defaults", "--compress", "-nN", "--skip-reconnect", "-h127.0.0.1",
               f"-P{gateway.sql_port}", f"-u{account.name}", f"-p{account.password}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as client:
        def run_statement():
            print("SELECT 1;", file=client.stdin, flush=True)
            assert client.stdout.readline() == "1\n"

        run_statement()
        replace_gateway(gateway)
        wait_until(lambda: (gateway.pid, "replaced") in list_gateways(cluster))
        run_statement()
    wait_until(lambda: not gateway.is_running())


def test_gateway_that_starts_without_etcd_routes(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, gateway_count=1, start=False)
    gateway = cluster.gateways[0]
    gateway.configure({"directory.servers": [cluster.servers[0].get_setting("rpc.listen")]})
    cluster.start()
    known_to_server, known_to_gateway, unknown = (
        create_counter_account(cluster, server) for server in ("s0", "s1", "s1"))
    known_to_gateway.connect("site", "g0").close()
    known_to_gateway.execute("CREATE USER web IDENTIFIED BY 'web'")
    open_connection(gateway.sql_port, "web", "web").close()
    gateway.terminate()
    known_to_gateway.execute("DROP USER web")
    unknown.execute("CREATE USER web IDENTIFIED BY 'web'")
    gateway.start()
    cluster.etcd_members[0].kill()
    for _ in range(2):
        gateway.restart()
        for account in (known_to_server, known_to_gateway):
            query_rows(account.connect("site", "g0"), "UPDATE counter SET value = 1")
    with pytest.raises(pymysql.OperationalError, match="1053"):
        unknown.connect("site", "g0")
    with pytest.raises(pymysql.OperationalError, match="1053"):
        open_connection(gateway.sql_port, "web", "web")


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
    open_connection = account.connect(ssl=make_tls_context())
    run_tenantdb("certificate", "issue", "renewed", "--role", "server", "--directory", directory,
                 "--host", "127.0.0.1", "--days", 100)
    offer_tls(server, "renewed")
    server.configure({"tls.certificate": "../certificates/renewed.pem"})
    os.kill(server.pid, signal.SIGHUP)
    wait_until(lambda: "keeping the previous certificates" in server.read_log())
    server.configure({"tls.private_key": "../certificates/renewed.key"})
    run_tenantdb("certificate", "issue", "billing", "--role", "panel", "--directory", directory)
    assert call_api(cluster, "billing", "GET", f"/v1/accounts/{account.name}")[0] == 200
    run_tenantdb("certificate", "revoke", "billing", "--directory", directory)
    os.kill(server.pid, signal.SIGHUP)
    wait_until(lambda: "reloaded the certificates" in server.read_log())
    with pytest.raises(OSError):
        call_api(cluster, "billing", "GET", f"/v1/accounts/{account.name}")
    with pymysql.connect(host="127.0.0.1", port=server.sql_port, user=account.name,
                         password=account.password, ssl=make_tls_context()) as connection:
        certificate = ssl.DER_cert_to_PEM_cert(connection._sock.getpeercert(True))
    assert certificate == (directory / "renewed.pem").read_text()
    assert query_value(open_connection, "SELECT 1") == 1
    assert read_expiry() < old_expiry
