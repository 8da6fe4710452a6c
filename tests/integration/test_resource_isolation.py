"""No account can take a process's event loops, memory or sessions from its neighbours."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pymysql
import pytest

from harness import query_rows, query_value, wait_until
from harness.isolation import read_memory_status
from harness.raw_client import RawClient
from harness.sql import get_error_number

MIB = 1 << 20
OUT_OF_MEMORY_ERROR = 1037
TOO_MANY_CONNECTIONS_ERROR = 1040
INTERRUPTED_ERROR = 1317
STATEMENT_TIMEOUT_ERROR = 1969
SERVER_MEMORY_BYTES = 512 * MIB
# Each of the 100 rows takes seconds, and no value is large.
EXPENSIVE_SCAN = "SELECT COUNT(*) FROM posts WHERE " + " OR ".join(
    f"LOWER(body) LIKE '%spam{index}%'" for index in range(5000)
)


def create_blog(cluster):
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE d", "USE d",
        "CREATE TABLE posts (id INT PRIMARY KEY, body LONGTEXT) COLLATE utf8mb4_unicode_520_ci",
        "CREATE TABLE files LIKE posts",
        "INSERT INTO posts VALUES " + ",".join(
            f"({index}, REPEAT('Some text ', 10000))" for index in range(100)),
        "INSERT INTO files VALUES (1, REPEAT('Some text ', 800000))",
    )
    return account


@pytest.fixture
def small_cluster(make_cluster):
    return make_cluster(server_count=1, gateway_count=1, settings={
        "limits.server_memory": SERVER_MEMORY_BYTES, "threads": 2,
    })


def read_metric(cluster, name):
    return cluster.servers[0].read_metrics()[f"tenantdb_{name}"]


def test_time_limit_and_kill_interrupt_an_expensive_row(small_cluster):
    account = create_blog(small_cluster)
    with account.connect("d") as connection, ThreadPoolExecutor() as pool:
        limited_scan = f"SET STATEMENT max_statement_time = 0.2 FOR {EXPENSIVE_SCAN}"
        assert get_error_number(connection, limited_scan) == STATEMENT_TIMEOUT_ERROR
        scan = pool.submit(get_error_number, connection, EXPENSIVE_SCAN)
        wait_until(lambda: read_metric(small_cluster, "long_requests") == 1)
        account.execute(f"KILL QUERY {connection.thread_id()}")
        assert scan.result() == INTERRUPTED_ERROR
        assert read_metric(small_cluster, "long_requests") == 0


def test_neighbour_commits_and_moves_while_scans_run(make_cluster):
    cluster = make_cluster(settings={"threads": 2})
    account, neighbour = create_blog(cluster), cluster.create_account(server="s0")
    with ThreadPoolExecutor(6) as pool, ExitStack() as stack:
        connections = [stack.enter_context(account.connect("d", "s0")) for _ in range(6)]
        scans = [pool.submit(get_error_number, entry, EXPENSIVE_SCAN) for entry in connections]
        wait_until(lambda: read_metric(cluster, "long_requests") == 6)
        neighbour.execute("CREATE DATABASE d")
        assert neighbour.move_to("s2")["state"] == "completed"
        assert not any(scan.done() for scan in scans)
        account.execute(*(f"KILL QUERY {entry.thread_id()}" for entry in connections))
        assert {scan.result() for scan in scans} == {INTERRUPTED_ERROR}


@pytest.mark.parametrize("statement", [
    "SELECT {columns} FROM files",
    "SELECT COUNT(DISTINCT {columns}) FROM files",
    "SELECT id FROM files ORDER BY {expressions}",
    "INSERT INTO wide SELECT {columns} FROM files",
    "SELECT 1 IN ({literals})",
    "SELECT {matches} FROM posts",
])
def test_oversized_statement_fails_within_the_memory_limit(small_cluster, statement):
    account = create_blog(small_cluster)
    account.execute(f"CREATE TABLE d.wide ({','.join(f'c{n} LONGBLOB' for n in range(200))})")
    text = statement.format(
        columns=",".join(["body"] * 200), literals=",".join(["1"] * 7_000_000),
        matches=",".join(f"body REGEXP '^(.|{index})*$'" for index in range(50)),
        expressions=",".join(f"SUBSTR(body, {index + 1})" for index in range(200)),
    )
    with account.connect("d", "g0") as connection:
        assert get_error_number(connection, text) == OUT_OF_MEMORY_ERROR
        assert len(query_value(connection, "SELECT body FROM files")) == 8_000_000
    assert read_memory_status(small_cluster.servers[0], "VmHWM") < SERVER_MEMORY_BYTES
    wait_until(lambda: read_metric(small_cluster, "session_memory_bytes") < 8 * MIB)


def test_accounts_together_stay_within_the_memory_limit(small_cluster):
    """Each statement needs 100 MB while it waits for its lock, so at most two fit."""
    statement = "SELECT LENGTH(CONCAT(REPEAT(body, 500), REPEAT(body, 500), GET_LOCK('gate', 60)))"
    accounts = [create_blog(small_cluster) for _ in range(3)]
    with ThreadPoolExecutor(12) as pool:
        with ExitStack() as stack:
            for account in accounts:
                query_rows(stack.enter_context(account.connect()), "DO GET_LOCK('gate', 0)")
            runs = [pool.submit(account.execute, f"{statement} FROM d.posts LIMIT 1")
                    for account in accounts * 4]
            wait_until(lambda: sum(run.done() for run in runs) >= 10, timeout=50)
            neighbour = small_cluster.create_account()
            assert neighbour.execute("SELECT LENGTH(REPEAT('x', 1500000))") == [(1_500_000,)]
        assert sum(run.exception() is not None for run in runs) >= 10
    assert read_metric(small_cluster, "memory_evictions_total") > 0
    assert read_memory_status(small_cluster.servers[0], "VmHWM") < SERVER_MEMORY_BYTES


@pytest.mark.parametrize("member", ["s0", "g0"])
def test_eviction_ends_a_lock_wait(small_cluster, member):
    def make_statement(megabytes, last_expression):
        return f"SELECT {'CRC32(REPEAT(1, 10000000)), ' * (megabytes // 10)}{last_expression}"

    account, neighbour = small_cluster.create_account(), small_cluster.create_account()
    with ThreadPoolExecutor() as pool, account.connect() as holder:
        query_rows(holder, "DO GET_LOCK('gate', 0)")
        run = pool.submit(get_error_number, account.connect(server=member),
                          make_statement(160, "GET_LOCK('gate', 600)"))
        wait_until(lambda: read_metric(small_cluster, "session_memory_bytes") >= 160e6)
        assert neighbour.execute(make_statement(120, "7"))[0][-1] == 7
        assert run.result() is not None


def test_repeated_statement_does_not_exhaust_the_next_owner(make_cluster):
    cluster = make_cluster(
        server_count=2, gateway_count=1, settings={"limits.server_memory": SERVER_MEMORY_BYTES}
    )
    statement = f"SELECT SLEEP(3), {','.join(['body'] * 200)} FROM files"
    with create_blog(cluster).connect("d", "g0") as connection, ThreadPoolExecutor() as pool:
        run = pool.submit(get_error_number, connection, statement)
        wait_until(lambda: read_metric(cluster, "long_requests") == 1)
        cluster.servers[0].kill()
        assert run.result() == OUT_OF_MEMORY_ERROR
        assert query_value(connection, "SELECT COUNT(*) FROM files") == 1
    assert cluster.servers[1].read_metrics()["tenantdb_statements_failed_total"] == 1
    assert read_memory_status(cluster.servers[1], "VmHWM") < SERVER_MEMORY_BYTES


def test_slow_readers_stay_within_the_memory_limit(small_cluster):
    account = create_blog(small_cluster)
    with ExitStack() as stack:
        for _ in range(16):
            client = stack.enter_context(RawClient(small_cluster.servers[0].sql_port))
            client.log_in(account.name, account.password)
            client.send_command(b"\x03SELECT body, body, body, body, body, body FROM d.files")
        wait_until(lambda: read_metric(small_cluster, "memory_evictions_total") >= 2)
        assert small_cluster.create_account().execute("SELECT 1") == [(1,)]
    assert read_memory_status(small_cluster.servers[0], "VmHWM") < SERVER_MEMORY_BYTES
    assert f"account={account.name} session_bytes=" in small_cluster.servers[0].read_log()


@pytest.mark.parametrize("is_flushed, clause", [
    (True, "WHERE id = 1"), (True, ""), (False, "WHERE id = 1 LOCK IN SHARE MODE"),
    (False, "LOCK IN SHARE MODE"),
])
def test_readers_of_a_large_value_stay_within_the_memory_limit(small_cluster, is_flushed, clause):
    account, server = create_blog(small_cluster), small_cluster.servers[0]
    if is_flushed:
        server.terminate()
        server.start()
    else:  # A commit of 4 MiB would go straight to a file.
        account.execute("TRUNCATE d.files", "INSERT INTO d.files VALUES (1, REPEAT('x', 3500000))")
    with ExitStack() as stack:
        clients = [stack.enter_context(RawClient(server.sql_port)) for _ in range(300)]
        for client in clients:
            client.log_in(account.name, account.password)
        server.pause()  # All requests then start together.
        for client in clients:
            client.send_command(f"\x03SELECT body FROM d.files {clause}".encode())
        server.resume()
        # The sockets' buffers may take all of the smaller replies.
        wait_until(lambda: read_metric(small_cluster, "memory_evictions_total") >= 3
                   or read_metric(small_cluster, "statements_total") >= len(clients))
    assert read_memory_status(server, "VmHWM") < SERVER_MEMORY_BYTES


@pytest.mark.parametrize("query", [
    "SELECT body FROM d.posts", "SELECT LEFT(a.body, 250000) FROM d.posts a, d.posts b",
], ids=["900kB", "250kB"])
def test_readers_of_values_under_a_mebibyte_stay_within_the_memory_limit(small_cluster, query):
    server, clients = small_cluster.servers[0], []
    with ExitStack() as stack:
        for _ in range(3):
            account = create_blog(small_cluster)
            account.execute("UPDATE d.posts SET body = REPEAT(body, 9) WHERE id < 20")
            for _ in range(300):
                clients.append(stack.enter_context(RawClient(server.sql_port)))
                clients[-1].log_in(account.name, account.password)
        server.pause()  # All requests then start together.
        for client in clients:
            client.send_command(b"\x03" + query.encode())
        server.resume()
        wait_until(lambda: read_metric(small_cluster, "memory_evictions_total") >= 10)
    assert read_memory_status(server, "VmHWM") < SERVER_MEMORY_BYTES


def test_readers_at_a_gateway_stay_within_its_memory_limit(make_cluster):
    cluster = make_cluster(server_count=1, gateway_count=1, settings={"threads": 2})
    gateway = cluster.get_member("g0")
    gateway.configure({"limits.server_memory": SERVER_MEMORY_BYTES})
    gateway.restart()
    with ExitStack() as stack:
        for _ in range(3):
            account = create_blog(cluster)
            account.execute("UPDATE d.posts SET body = REPEAT(body, 9) WHERE id < 20")
            for _ in range(300):
                client = stack.enter_context(RawClient(gateway.sql_port))
                client.log_in(account.name, account.password)
                client.send_command(b"\x03SELECT body FROM d.posts")
        wait_until(lambda: gateway.read_metrics()["tenantdb_memory_evictions_total"] >= 10)
    assert read_memory_status(gateway, "VmHWM") < SERVER_MEMORY_BYTES


def test_destination_charges_carried_transactions_to_their_sessions(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1, copies=1)
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE d", "CREATE TABLE d.files (body LONGBLOB)")
    with ExitStack() as stack:
        connections = [stack.enter_context(account.connect("d", "g0")) for _ in range(8)]
        for connection in connections:
            query_rows(connection, "BEGIN")
            query_rows(connection, f"INSERT INTO files VALUES (REPEAT('x', {3 * MIB}))")
        account.move_to("s1")
        for connection in connections:
            query_rows(connection, "DO 1")
        assert cluster.servers[1].read_metrics()["tenantdb_session_memory_bytes"] >= 24 * MIB
        for connection in connections:
            query_rows(connection, "COMMIT")
        wait_until(
            lambda: cluster.servers[1].read_metrics()["tenantdb_session_memory_bytes"] < 8 * MIB)
    assert account.execute("SELECT COUNT(*) FROM d.files") == [(8,)]


def test_gateway_closes_the_idle_sessions_that_hold_its_memory(small_cluster):
    account, neighbour = small_cluster.create_account(), small_cluster.create_account()
    gateway = small_cluster.get_member("g0")
    with ExitStack() as stack, neighbour.connect(server="g0") as connection:
        for _ in range(24):
            client = stack.enter_context(RawClient(gateway.sql_port))
            client.log_in(account.name, account.password)
            long_data = b"\x18" + client.prepare("SELECT ?") + b"\0\0" + bytes(MIB // 8)
            with suppress(ConnectionError):
                for _ in range(120):
                    client.send_command(long_data)
        wait_until(lambda: f"closing a session: account={account.name} " in gateway.read_log())
        wait_until(lambda: gateway.read_metrics()["tenantdb_session_memory_bytes"] <= 256 * MIB)
        assert query_value(connection, "SELECT 1") == 1


def test_forwarded_sessions_count_against_max_connections(make_cluster):
    cluster = make_cluster(server_count=1, gateway_count=1, start=False)
    cluster.servers[0].configure({"sql.max_connections": 5})
    cluster.start()
    account = cluster.create_account()
    with ExitStack() as stack:
        for member in ["s0", "g0", "g0", "g0", "g0"]:
            connection = stack.enter_context(account.connect(server=member))
        for member in ["g0", "s0"]:
            with pytest.raises(pymysql.Error) as raised:
                account.connect(server=member)
            assert raised.value.args[0] == TOO_MANY_CONNECTIONS_ERROR
        assert query_value(connection, "SELECT 1") == 1
    wait_until(lambda: read_metric(cluster, "sessions") == 0)
    account.connect(server="g0").close()


def test_top_shows_each_accounts_resources(small_cluster):
    def get_first(*options):
        return small_cluster.run_json("top", "--limit", 1, *options)["accounts"][0]

    scanner, holder, writer = (create_blog(small_cluster) for _ in range(3))
    small_cluster.servers[0].restart()
    with RawClient(small_cluster.servers[0].sql_port) as client:
        client.log_in(holder.name, holder.password)
        client.send_command(b"\x18" + client.prepare("SELECT ?") + b"\0\0" + bytes(15 * MIB))
        client.run_command(b"\x0e")  # Long data has no reply, and a ping has.
        first = get_first("--by", "memory")
        assert first["account"] == holder.name and 15 * MIB <= first["memory_bytes"] < 16 * MIB
    with scanner.connect("d") as busy, ThreadPoolExecutor() as pool:
        pool.submit(get_error_number, busy, EXPENSIVE_SCAN)
        try:
            wait_until(lambda: (top := get_first())["account"] == scanner.name
                       and top["cpu_percent"] > 0 and top["commits_per_second"] == 0)
        finally:
            scanner.execute(f"KILL QUERY {busy.thread_id()}")
    writer.execute("UPDATE d.files SET body = UPPER(body)")
    # The scanner's KILL QUERY has written too.
    wait_until(lambda: (top := get_first("--by", "writes"))["account"] == writer.name
               and top["written_bytes_per_second"] > 0)
    first = get_first("--by", "writes")
    assert first["account"] == writer.name and first["read_bytes_per_second"] > 0


def test_top_fails_when_a_servers_accounts_are_missing(make_cluster):
    cluster = make_cluster(server_count=2, copies=1)
    listed, _ = (cluster.create_account(server=name) for name in ["s0", "s1"])
    cluster.servers[1].kill()
    result = cluster.run("top", "--by-size", "--json", check=False)
    assert result.returncode == 1 and "s1" in result.stderr
    assert [row["account"] for row in json.loads(result.stdout)["accounts"]] == [listed.name]
