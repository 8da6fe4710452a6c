"""A replay continues only with the same rows and locks, and no reply denies a commit."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pymysql
import pytest

from harness import query_rows, query_value, wait_until
from harness.archive import hide_archive
from harness.reply_proxy import ReplyProxy
from harness.shop import (
    CONNECTION_ERRORS, ROLLED_BACK, create_shop, fail_over_behind_gateway, kill_owner,
    open_session, wait_for_standby,
)
from harness.sql import get_error_number

ENDLESS_READ = "SELECT SUM(RAND()) FROM " + ", ".join(f"stock t{index}" for index in range(10))
# Row 0 guards row 1.
GUARDED_READ = [
    "BEGIN", "SELECT id FROM stock WHERE id = 0 FOR UPDATE", "SELECT amount FROM stock WHERE id = 1"
]
GUARDED_UPDATE = [*GUARDED_READ, "UPDATE stock SET amount = 500 WHERE id = 1", "COMMIT"]


@pytest.fixture
def shop(make_cluster):
    return create_shop(make_cluster(server_count=2, gateway_count=1))


def test_replay_that_selects_other_rows_is_rolled_back(shop):
    """Each statement has the same reply for the row that is committed after it."""
    statements = [
        "DELETE FROM {} ORDER BY id LIMIT 1", "UPDATE {} SET n = 0 ORDER BY id LIMIT 1",
        "SELECT 1 FROM {} ORDER BY id LIMIT 1 FOR UPDATE",
        # A statement's inputs do not hold this many readings.
        "SELECT MAX(SYSDATE(6)) INTO @time FROM stock a, stock b, stock c, stock d; DELETE FROM {}",
        "INSERT INTO log VALUES (1); SELECT 1 FROM {} ORDER BY id LIMIT 1 FOR UPDATE",
        "INSERT INTO orders (note) SELECT n FROM {} ORDER BY id LIMIT 1 FOR UPDATE",
    ]
    shop.execute("CREATE TABLE shop.log (n INT)")
    connections = []
    for index, statement in enumerate(statements):
        table = f"shop.jobs{index}"
        shop.execute(f"CREATE TABLE {table} (id INT PRIMARY KEY) SELECT 2 AS id, 5 AS n")
        connections.append(open_session(
            shop, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN",
            "SELECT * FROM stock", statement.format(table)))
        if "LIMIT" in statement:
            shop.execute(f"INSERT INTO {table} VALUES (1, 5)")
    kill_owner(shop)
    for statement, connection in zip(statements, connections):
        assert get_error_number(connection, "COMMIT") == ROLLED_BACK, statement


def test_replay_is_rolled_back_after_another_commit_under_its_lock(shop):
    connection = open_session(shop, *GUARDED_READ[:2])
    fail_over_behind_gateway(shop, *GUARDED_UPDATE)
    assert get_error_number(connection, "COMMIT") == ROLLED_BACK


def test_replay_is_rolled_back_after_a_change_of_a_row_that_a_write_only_locked(shop):
    shop.execute("UPDATE shop.stock SET amount = 1 WHERE id = 9")
    connections = [
        open_session(shop, "BEGIN", statement) for statement in [
            "INSERT INTO orders (note) SELECT id FROM stock WHERE id = 0 FOR UPDATE",
            "UPDATE stock a, stock b SET b.amount = 1 WHERE a.id = 1 AND b.id = 8",
            "DELETE FROM stock WHERE id IN (2, 9) AND amount = 1",
        ]
    ]
    fail_over_behind_gateway(shop, "UPDATE stock SET amount = 5 WHERE id < 3")
    assert [get_error_number(client, "COMMIT") for client in connections] == [ROLLED_BACK] * 3


@pytest.mark.parametrize("ending", ["unchanged_commit", "failed_commit", "deadlock"])
def test_end_of_transaction_with_lost_reply_counts_as_lock_loss(make_cluster, ending):
    cluster = make_cluster(
        start=False, server_count=1, gateway_count=1, settings={"limits.storage": "1MiB"})
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = create_shop(cluster)
        other = open_session(
            account, "CREATE TABLE files SELECT REPEAT('a', 700000) AS body",
            "CREATE TABLE uploads LIKE files", "BEGIN", "DELETE FROM files",
            "UPDATE stock SET amount = 1 WHERE id > 5", member="s0")
        write, last_statement = {
            "unchanged_commit": ("INSERT INTO orders VALUES (); DELETE FROM orders", "COMMIT"),
            "failed_commit": ("INSERT INTO uploads VALUES (REPEAT('b', 700000))", "COMMIT"),
            "deadlock": ("DO 0", "DELETE FROM stock WHERE id = 9"),
        }[ending]
        connection = open_session(account, *GUARDED_READ, write)
        other_update = pool.submit(
            lambda: [query_rows(other, statement) for statement in GUARDED_UPDATE[1:]])
        wait_until(
            lambda: account.execute("SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1] != "0")
        query_rows(connection, "DO 0")  # An idle session would first ask for the sequence.
        proxy.drop_replies()
        error_number = pool.submit(get_error_number, connection, last_statement)
        other_update.result()
        proxy.reset_connections()
        assert error_number.result() == ROLLED_BACK


def test_read_that_ends_on_the_former_owner_hides_no_lock_loss(shop):
    connection = open_session(shop, *GUARDED_READ, member="s0")
    cursor = connection.cursor(pymysql.cursors.SSCursor)
    cursor.execute("SELECT REPEAT('x', 100000) FROM stock a, stock b")
    shop.cluster.servers[0].pause()
    wait_until(lambda: shop.get_owner() == "s1", "s1 has taken over")
    open_session(shop, *GUARDED_UPDATE, member="s1")
    shop.cluster.servers[0].resume()
    wait_for_standby(shop)
    assert len(cursor.fetchall()) == 400
    assert get_error_number(connection, "INSERT INTO orders VALUES ()") == ROLLED_BACK


def test_unknown_outcome_closes_the_connection_without_an_error_packet(make_cluster):
    cluster = make_cluster(
        start=False, server_count=1, gateway_count=1, settings={"sql.routing_timeout": "3s"})
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = create_shop(cluster)
        connection = open_session(account)
        proxy.drop_replies()
        error_number = pool.submit(get_error_number, connection, "INSERT INTO orders VALUES ()")
        wait_until(lambda: account.execute("SELECT * FROM shop.orders"), "the row is committed")
        cluster.servers[0].kill()
        assert error_number.result() in CONNECTION_ERRORS


def test_missing_owner_denies_no_implicit_commit(make_cluster):
    cluster = make_cluster(server_count=2, settings={"sql.routing_timeout": "3s"})
    account, (first, second) = create_shop(cluster), cluster.servers
    connection = open_session(account, "BEGIN", "INSERT INTO orders VALUES ()", member="s0")
    with open_session(account, "LOCK TABLES stock READ", member="s0"), ThreadPoolExecutor() as pool:
        error_number = pool.submit(get_error_number, connection, "LOCK TABLES stock WRITE")
        wait_until(lambda: account.execute("SELECT * FROM shop.orders"), "the row is committed")
        first.pause()
        open_session(account, "INSERT INTO orders VALUES ()", member="s1")
        second.kill()
        first.resume()
        assert error_number.result() in CONNECTION_ERRORS


def test_session_that_has_seen_a_discarded_commit_is_closed(shop):
    first, second = shop.cluster.servers
    second.kill()
    connection = open_session(shop, *["INSERT INTO orders VALUES ()"] * 5)
    first.kill()
    second.start()
    with hide_archive(shop.cluster):
        shop.cluster.run("account", "recover", shop.name, "--server", "s1", "--accept-data-loss")
    assert get_error_number(connection, "SELECT * FROM orders") in CONNECTION_ERRORS


def test_interrupted_statements_are_not_run_again(shop):
    holder = open_session(shop, "BEGIN", "DELETE FROM stock WHERE id = 1", member="s0")
    connection = open_session(shop, "BEGIN", "INSERT INTO orders VALUES ()")
    assert get_error_number(
        connection, "SELECT * FROM stock WHERE id = 1 FOR UPDATE NOWAIT") == 1205
    assert get_error_number(
        connection, f"SET STATEMENT max_statement_time = 0.05 FOR {ENDLESS_READ}") == 1969
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(get_error_number, connection, ENDLESS_READ)
        wait_until(
            lambda: query_rows(holder, f"KILL QUERY {connection.thread_id()}")
            or error_number.done())
        assert error_number.result() == 1317
    kill_owner(shop)
    connection.commit()
    assert query_value(connection, "SELECT COUNT(*) FROM orders") == 1


def test_result_of_a_transaction_without_locks_continues_after_other_commits(shop):
    connection = open_session(shop, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    cursor = connection.cursor(pymysql.cursors.SSCursor)
    cursor.execute("SELECT a.amount, REPEAT('x', 100000) FROM stock a, stock b")
    fail_over_behind_gateway(shop, "UPDATE stock SET amount = 1")
    assert [row[0] for row in cursor.fetchall()] == [0] * 400


@pytest.mark.parametrize("event", ["routing_timeout", "gateway_killed"])
def test_blocked_replay_lasts_as_long_as_its_gateway(make_cluster, event):
    cluster = make_cluster(server_count=2, gateway_count=1, settings={"sql.routing_timeout": "2s"})
    account, gateway = create_shop(cluster), cluster.gateways[0]
    connection = open_session(
        account, "BEGIN", "DELETE FROM stock WHERE id = 1", "DELETE FROM stock WHERE id = 2")
    gateway.pause()
    kill_owner(account)
    blocker = open_session(account, "BEGIN", "DELETE FROM stock WHERE id = 2", member="s1")
    gateway.resume()
    wait_until(lambda: query_rows(blocker, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1] != "0")
    if event == "gateway_killed":
        gateway.kill()
        account.execute("SET innodb_lock_wait_timeout = 20", "DELETE FROM shop.stock WHERE id = 1")
        return
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(get_error_number, connection, "COMMIT")
        with pytest.raises(TimeoutError):
            commit.result(timeout=5)
        blocker.rollback()
        assert commit.result() == ROLLED_BACK


def test_replay_commits_after_a_wait_beyond_the_routing_timeout(make_cluster):
    """It queues behind a DROP TABLE that never gets its lock, so nobody uses the replay's locks."""
    cluster = make_cluster(server_count=2, gateway_count=1, settings={"sql.routing_timeout": "2s"})
    account, gateway = create_shop(cluster), cluster.gateways[0]
    connection = open_session(account, "BEGIN", "DELETE FROM stock WHERE id = 1")
    gateway.pause()
    kill_owner(account)
    reader = open_session(account, "BEGIN", "SELECT * FROM stock", member="s1")
    blocker = open_session(account, member="s1")

    def get_wait_count():
        return int(query_rows(reader, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1])

    with ThreadPoolExecutor() as pool:
        drop = pool.submit(get_error_number, blocker, "DROP TABLE stock")
        wait_until(lambda: get_wait_count() == 1)
        gateway.resume()
        wait_until(lambda: get_wait_count() == 2)
        commit = pool.submit(connection.commit)
        with pytest.raises(TimeoutError):
            commit.result(timeout=5)
        query_rows(reader, f"KILL QUERY {blocker.thread_id()}")
        assert drop.result() == 1317
        commit.result()
    assert query_value(connection, "SELECT COUNT(*) FROM stock") == 19


def test_replay_skips_the_same_locked_rows(shop):
    claim = "SELECT id FROM stock ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    lost_worker = open_session(shop, "BEGIN", claim, member="s0")
    workers = [
        open_session(shop, f"SET TRANSACTION ISOLATION LEVEL {level}", "BEGIN", claim)
        for level in ["READ COMMITTED", "REPEATABLE READ"] * 2
    ]
    kill_owner(shop)
    assert get_error_number(lost_worker, "COMMIT") in CONNECTION_ERRORS
    assert [get_error_number(worker, "COMMIT") for worker in workers] == [None] * len(workers)


def test_replay_uses_the_same_plan(shop):
    """The later rows make the range so large that a scan of the table would be cheaper."""
    insert = (
        "INSERT INTO items SELECT NULL, {} FROM stock a STRAIGHT_JOIN stock b"
        " STRAIGHT_JOIN stock c")
    shop.execute(
        "CREATE TABLE items (id SERIAL PRIMARY KEY, price INT, name TEXT, KEY (price))",
        insert.format("-(a.id * 400 + b.id * 20 + c.id), ''"), database="shop")
    connection = open_session(shop, "BEGIN", "SELECT * FROM items WHERE price > -5")
    shop.execute(*[insert.format("1, ''")] * 4, database="shop")
    kill_owner(shop)
    connection.commit()
