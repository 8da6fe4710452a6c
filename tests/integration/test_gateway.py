"""Sessions follow their account through moves, whichever process holds their socket."""

import resource
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Callable

import pymysql
import pytest
from pymysql.constants import CLIENT

from harness import Account, Cluster, Connection, Gateway, query_rows, query_value, wait_until
from harness.sql import get_error_number, open_connection

SERVERS = ["s0", "s1", "s2"]
LOCK_AND_SLEEP = "UPDATE items SET stock = 1 + SLEEP(60) WHERE id = 1"
LOCK_WITHOUT_WAITING = "SELECT stock FROM items WHERE id = 1 FOR UPDATE NOWAIT"


def create_shop(account: Account) -> Account:
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY, stock INT)",
        "INSERT INTO shop.items VALUES (1, 0)",
    )
    return account


@pytest.fixture
def shop(account: Account) -> Account:
    return create_shop(account)


def wait_for_row_lock(account: Account) -> None:
    with account.connect("shop") as observer:
        wait_until(lambda: get_error_number(observer, LOCK_WITHOUT_WAITING), "the row is locked")


def wait_for_statement(account: Account, connection: Connection) -> None:
    query = f"SELECT info FROM information_schema.processlist WHERE id = {connection.thread_id()}"
    with open_connection(connection.port, account.name, account.password) as observer:
        wait_until(lambda: query_rows(observer, query) not in ([], [(None,)]), "the statement runs")


def list_connection_ids(connection: Connection) -> set[int]:
    return {row[0] for row in query_rows(connection, "SHOW PROCESSLIST")}


@pytest.mark.parametrize("server", SERVERS)
def test_session_state_survives_moves(shop: Account, server: str) -> None:
    with shop.connect("shop", server) as connection:
        for statement in [
            "SET @marker = 'é', sql_mode = 'ANSI_QUOTES', time_zone = '+02:00'",
            "DO GET_LOCK('import', 0), LAST_INSERT_ID(7)",
            "CREATE TEMPORARY TABLE scratch (id INT)",
            "INSERT INTO scratch VALUES (5)",
        ]:
            query_rows(connection, statement)
        for destination in ["s1", "s2", "s0"]:
            query_rows(connection, "SELECT 'x' + 0")
            shop.move_to(destination)
            assert query_rows(connection, "SHOW WARNINGS")[0][1] == 1292
            assert query_rows(
                connection,
                'SELECT @marker, @@time_zone, DATABASE(), LAST_INSERT_ID(), CONNECTION_ID(), "id"'
                " FROM scratch",
            ) == [("é", "+02:00", "shop", 7, connection.thread_id(), 5)]
            assert shop.execute("SELECT GET_LOCK('import', 0)") == [(0,)]


@pytest.mark.parametrize("server", SERVERS)
def test_lock_wait_continues_on_the_new_owner(shop: Account, server: str) -> None:
    update = "UPDATE items SET stock = stock + 1"
    with shop.connect("shop") as holder, shop.connect("shop", server) as waiter:
        holder.begin()
        query_rows(holder, update)
        with ThreadPoolExecutor() as pool:
            waiting_update = pool.submit(query_rows, waiter, update)
            wait_for_statement(shop, waiter)
            shop.move_to("s1")
            assert not waiting_update.done()
            holder.commit()
            waiting_update.result()
        assert query_value(waiter, "SELECT stock FROM items") == 2


def test_interrupted_statement_acquires_each_named_lock_once(shop: Account) -> None:
    with shop.connect() as holder, shop.connect() as waiter, ThreadPoolExecutor() as pool:
        query_rows(holder, "DO GET_LOCK('b', 0)")
        locking = pool.submit(query_rows, waiter, "SELECT GET_LOCK('a', 100), GET_LOCK('b', 100)")
        wait_until(lambda: query_value(holder, "SELECT IS_USED_LOCK('a')"), "lock a is held")
        shop.move_to("s1")
        query_rows(holder, "DO RELEASE_LOCK('b')")
        assert locking.result() == [(1, 1)]
        query_rows(waiter, "DO RELEASE_LOCK('a'), RELEASE_LOCK('b')")
        assert query_rows(holder, "SELECT IS_FREE_LOCK('a'), IS_FREE_LOCK('b')") == [(1, 1)]


@pytest.mark.parametrize("release, result, remaining_count", [
    ("RELEASE_LOCK('a')", (1,), 1),
    ("RELEASE_LOCK('a'), RELEASE_LOCK('a'), RELEASE_LOCK('a')", (1, 1, None), 0),
    ("RELEASE_ALL_LOCKS()", (2,), 0),
    ("GET_LOCK('a', 0), RELEASE_LOCK('a')", (1, 1), 2),
    ("GET_LOCK('a', 0), RELEASE_ALL_LOCKS(), GET_LOCK('a', 0)", (1, 3, 1), 1),
])
def test_interrupted_statement_releases_each_named_lock_once(
    shop: Account, release: str, result: tuple[int, ...], remaining_count: int
) -> None:
    with shop.connect() as holder, shop.connect() as waiter, ThreadPoolExecutor() as pool:
        query_rows(holder, "DO GET_LOCK('b', 0)")
        query_rows(waiter, "DO GET_LOCK('a', 0), GET_LOCK('a', 0)")
        locking = pool.submit(
            query_rows, waiter, f"SELECT {release}, GET_LOCK('started', 0), GET_LOCK('b', 100)")
        wait_until(lambda: query_value(holder, "SELECT IS_USED_LOCK('started')"), "the wait begins")
        shop.move_to("s1")
        shop.move_to("s2")
        query_rows(holder, "DO RELEASE_LOCK('b')")
        assert locking.result() == [(*result, 1, 1)]
        assert query_value(waiter, "SELECT RELEASE_ALL_LOCKS()") == remaining_count + 2


def test_statement_that_has_acquired_a_named_lock_survives_a_move(shop: Account) -> None:
    with shop.connect() as observer, shop.connect() as holder, ThreadPoolExecutor() as pool:
        locking = pool.submit(query_rows, holder, "SELECT GET_LOCK('a', 9), SLEEP(2)")
        wait_until(lambda: query_value(observer, "SELECT IS_USED_LOCK('a')"), "lock a is held")
        shop.move_to("s1")
        assert locking.result() == [(1, 0)]
        query_rows(holder, "DO RELEASE_LOCK('a')")
        assert query_value(observer, "SELECT IS_FREE_LOCK('a')") == 1


@pytest.mark.parametrize("server", SERVERS)
def test_multiple_statements_continue_after_the_last_one_executed(
    shop: Account, server: str
) -> None:
    def run_script(connection: Connection) -> list[int]:
        cursor = connection.cursor()
        cursor.execute(
            "INSERT INTO items VALUES (2, 0), (3, 0); SET @step = 5;"
            " UPDATE items SET stock = stock + @step WHERE id = 1; SELECT * FROM items"
        )
        row_counts = [cursor.rowcount]
        while cursor.nextset():
            row_counts.append(cursor.rowcount)
        return row_counts

    with shop.connect("shop") as holder, ThreadPoolExecutor() as pool, shop.connect(
        "shop", server, client_flag=CLIENT.MULTI_STATEMENTS
    ) as connection:
        holder.begin()
        query_rows(holder, "UPDATE items SET stock = 1 WHERE id = 1")
        script = pool.submit(run_script, connection)
        wait_until(lambda: shop.execute("SELECT * FROM shop.items WHERE id = 3"), "the insert")
        shop.move_to("s1")
        holder.commit()
        assert script.result() == [2, 0, 1, 3]
    assert shop.execute("SELECT SUM(stock) FROM shop.items") == [(6,)]


def test_long_read_finishes_on_the_former_owner(shop: Account) -> None:
    with shop.connect("shop", "s2") as connection, ThreadPoolExecutor() as pool:
        read = pool.submit(query_rows, connection, "SELECT id, SLEEP(3) FROM items")
        wait_for_statement(shop, connection)
        shop.move_to("s1")
        assert read.result() == [(1, 0)]


@pytest.mark.parametrize("server", SERVERS)
def test_transaction_outlasts_a_long_read_on_the_former_owner(shop: Account, server: str) -> None:
    """The read lasts three times as long as the resume timeout."""
    with shop.connect("shop", server) as connection, ThreadPoolExecutor() as pool:
        connection.begin()
        query_rows(connection, "UPDATE items SET stock = 1")
        read = pool.submit(query_rows, connection, "DO SLEEP(3)")
        wait_for_statement(shop, connection)
        shop.move_to("s1")
        shop.move_to("s2")
        read.result()
        connection.commit()
    assert shop.execute("SELECT stock FROM shop.items") == [(1,)]


@pytest.fixture
def failing_shop(make_cluster: Callable[..., Cluster]) -> Account:
    """An account on s0, in a cluster of its own with the gateway g0."""
    return create_shop(make_cluster(server_count=3, gateway_count=1).create_account(server="s0"))


def test_resumed_session_rolls_back_a_transaction_that_its_gateway_does_not_know(
    failing_shop: Account
) -> None:
    with failing_shop.connect("shop", "g0") as connection, ThreadPoolExecutor() as pool:
        connection.begin()
        update = pool.submit(
            query_rows, connection, "UPDATE items SET stock = stock + 1 + SLEEP(3) WHERE id = 1")
        wait_for_row_lock(failing_shop)
        failing_shop.move_to("s1")
        failing_shop.cluster.get_server("s0").pause()
        update.result()
        assert query_rows(connection, LOCK_WITHOUT_WAITING) == [(1,)]
    assert "no session resumed" not in failing_shop.cluster.get_server("s1").read_log()


@pytest.mark.parametrize("gateway", ["g0", "s0"])
def test_dead_gateway_loses_its_carried_locks(failing_shop: Account, gateway: str) -> None:
    connection = failing_shop.connect("shop", gateway, autocommit=False)
    with ThreadPoolExecutor() as pool:
        pool.submit(query_rows, connection, LOCK_AND_SLEEP)
        wait_for_row_lock(failing_shop)
        failing_shop.move_to("s1")
        failing_shop.cluster.get_member(gateway).kill()
    with failing_shop.connect("shop", "s1") as writer:
        query_rows(writer, "SET innodb_lock_wait_timeout = 2")
        assert query_rows(writer, "SELECT stock FROM items FOR UPDATE") == [(0,)]


def test_many_idle_sessions_and_transactions_move(shop: Account) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:
        connections = [
            stack.enter_context(shop.connect("shop", SERVERS[index % 3])) for index in range(1000)
        ]
        for index, connection in enumerate(connections[::2]):
            connection.begin()
            query_rows(connection, f"INSERT INTO items VALUES ({index + 2}, 1)")
        # The second move follows before the idle sessions have resumed.
        for destination in ["s1", "s0", "s2"]:
            shop.move_to(destination)
        expected_ids = {connection.thread_id() for connection in connections}
        wait_until(lambda: list_connection_ids(connections[1]) == expected_ids, "all resume")
        assert query_value(connections[1], "SELECT SUM(stock) FROM items") == 0
        for connection in connections:
            connection.commit()
        assert query_value(connections[1], "SELECT SUM(stock) FROM items") == 500


@pytest.mark.parametrize("server", ["s0", "s1"])
def test_kill_reaches_a_connection_at_another_server(shop: Account, server: str) -> None:
    target = shop.connect("shop", server)
    with shop.connect("shop", "s2") as killer, ThreadPoolExecutor() as pool:
        killer.begin()
        query_rows(killer, "UPDATE items SET stock = 1")
        update = pool.submit(query_rows, target, "UPDATE items SET stock = 2")
        wait_for_statement(shop, target)
        query_rows(killer, f"KILL QUERY {target.thread_id()}")
        with pytest.raises(pymysql.Error, match="1317"):
            update.result()
        killer.rollback()

        target.begin()
        query_rows(target, "UPDATE items SET stock = 3")
        killer.kill(target.thread_id())
        assert query_value(killer, "SELECT stock FROM items FOR UPDATE") == 0
        with pytest.raises(pymysql.OperationalError, match="2013|2006"):
            target.commit()


def test_connection_limit_counts_all_gateways(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(server_count=2, gateway_count=1, settings={"limits.connections": 3})
    account, neighbour = cluster.create_account(server="s0"), cluster.create_account(server="s0")
    connections = [account.connect(server=name) for name in ["s0", "s1", "g0"]]
    for name in ["s0", "g0"]:
        with pytest.raises(pymysql.Error, match="1203"):
            account.connect(server=name)
    assert neighbour.execute("SELECT 1") == [(1,)]
    account.move_to("s1")
    assert [query_value(connection, "SELECT 1") for connection in connections] == [1, 1, 1]
    connections.pop().close()
    wait_until(lambda: account.connect(server="g0"), ignored=(pymysql.OperationalError,))


def test_dropped_account_closes_its_sessions(shop: Account) -> None:
    connections = [shop.connect("shop", server) for server in SERVERS]
    shop.cluster.run("account", "drop", shop.name)
    for connection in connections:
        with pytest.raises(pymysql.OperationalError):
            query_rows(connection, "SELECT * FROM items")


def count_forwarded_requests(gateway: Gateway) -> float:
    return gateway.read_metrics()["tenantdb_requests_forwarded_total"]


@pytest.mark.parametrize("is_killed", [False, True], ids=["paused", "killed"])
def test_sessions_after_a_failover(make_cluster: Callable[..., Cluster], is_killed: bool) -> None:
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY)")
    idle, reader, writer, idle_transaction, busy_transaction, committer = connections = [
        account.connect("shop", "g0") for _ in range(6)
    ]
    for index, connection in enumerate(connections):
        query_rows(connection, f"SET @marker = {index}")
    for index, connection in enumerate([idle_transaction, busy_transaction, committer]):
        connection.begin()
        query_rows(connection, f"INSERT INTO items VALUES ({index})")
    forwarded_count = count_forwarded_requests(cluster.gateways[0])

    # A paused owner receives the requests and never answers.
    cluster.servers[0].pause()
    with ThreadPoolExecutor(4) as pool:
        read = pool.submit(query_rows, reader, "SELECT @marker, COUNT(*) FROM items WHERE id < 2")
        write = pool.submit(query_rows, writer, "INSERT INTO items VALUES (10)")
        second_write = pool.submit(query_rows, busy_transaction, "INSERT INTO items VALUES (11)")
        commit = pool.submit(committer.commit)
        wait_until(lambda: count_forwarded_requests(cluster.gateways[0]) >= forwarded_count + 4)
        if is_killed:
            cluster.servers[0].kill()
        assert read.result() == [(1, 0)]
        for future in [write, commit, second_write]:
            future.result()

    assert query_rows(idle, "SELECT * FROM items") == [(2,), (10,)]
    for connection in [idle, idle_transaction, busy_transaction]:
        query_rows(connection, "INSERT INTO items VALUES (100 + @marker)")
        connection.commit()
    assert query_value(idle, "SELECT GROUP_CONCAT(id) FROM items") == "0,1,2,10,11,100,103,104"


def test_sessions_wait_for_a_restarting_owner(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(server_count=1, gateway_count=1)
    account = cluster.create_account()
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY)")
    with account.connect("shop", "g0") as connection, ThreadPoolExecutor() as pool:
        cluster.servers[0].kill()
        read = pool.submit(query_rows, connection, "SELECT COUNT(*) FROM items")
        login = pool.submit(account.connect, "shop", "g0")
        cluster.servers[0].start()
        assert read.result() == [(0,)]
        login.result().close()


def test_stopping_gateway_lets_a_transaction_finish(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(server_count=1, gateway_count=1, settings={"sql.drain_timeout": "60s"})
    account = cluster.create_account()
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.items (id INT PRIMARY KEY)")
    idle, busy = account.connect("shop", "g0"), account.connect("shop", "g0")
    busy.begin()
    query_rows(busy, "INSERT INTO items VALUES (1)")
    with ThreadPoolExecutor() as pool:
        termination = pool.submit(cluster.gateways[0].terminate)
        wait_until(lambda: idle.thread_id() not in list_connection_ids(busy), "idle is closed")
        busy.commit()
        termination.result()
    assert account.execute("SELECT * FROM shop.items") == [(1,)]
