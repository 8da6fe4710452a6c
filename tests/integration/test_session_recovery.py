"""What a client of a surviving gateway sees when its account's owner is lost."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pymysql
import pytest
from pymysql.constants import SERVER_STATUS

from harness import query_rows, query_value, wait_until
from harness.reply_proxy import ReplyProxy
from harness.shop import (
    ROLLED_BACK, create_shop, fail_over_behind_gateway, kill_owner, open_session, wait_for_standby
)
from harness.sql import get_error_number, read_replies


@pytest.fixture
def shop(make_cluster):
    """An account on s0 with its standby on s1, in a cluster with the gateway g0."""
    return create_shop(make_cluster(server_count=2, gateway_count=1))


# Each has statements that precede the fault, and a command whose first commit loses its reply.
# The placeholder is a database of the case's own.
COMMITTING_COMMANDS = [
    ([], "INSERT INTO t (n) VALUES (7), (8)"),
    ([], "UPDATE t SET n = n + 1"),
    ([], "UPDATE t SET n = 2"),
    ([], "UPDATE t SET n = LAST_INSERT_ID(@v := n + 10)"),
    ([], "INSERT IGNORE INTO t VALUES (1, 0), (5, 5)"),
    ([], "INSERT INTO t (n) VALUES (7) RETURNING id, n * 2"),
    ([], "DELETE FROM t LIMIT 1 RETURNING n"),
    ([], "UPDATE t SET n = n + 1; SELECT SUM(n) FROM t; INSERT INTO t (n) VALUES (9)"),
    (["PREPARE p FROM 'UPDATE t SET n = n + ?'"], "EXECUTE p USING 3"),
    (["BEGIN", "INSERT INTO t (n) VALUES (7)"], "COMMIT"),
    (["BEGIN", "UPDATE t SET n = n + 1"], "COMMIT AND CHAIN"),
    (["BEGIN", "UPDATE t SET n = n + 1"], "BEGIN"),
    (["SET autocommit = 0", "UPDATE t SET n = n + 1"], "SET autocommit = 1"),
    (["BEGIN", "UPDATE t SET n = n + 1"], "CREATE TABLE u (a INT)"),
    (["DO GET_LOCK('{}', 0)", "BEGIN", "UPDATE t SET n = n + 1"], "COMMIT"),
    ([], "CREATE TABLE u SELECT * FROM t"),
    ([], "ALTER TABLE t MODIFY n BIGINT, ADD m INT"),
    ([], "CREATE INDEX by_n ON t (n)"),
    ([], "RENAME TABLE t TO u"),
    ([], "DROP DATABASE {}"),
]


def read_database(connection, database):
    tables = query_rows(
        connection, "SELECT table_name FROM information_schema.tables WHERE table_schema = %s",
        database,
    )
    return [
        (table, len(query_rows(connection, f"SHOW INDEX FROM {database}.{table}")),
         query_rows(connection, f"SELECT * FROM {database}.{table}"))
        for (table,) in tables
    ]


@pytest.mark.parametrize("fault", ["failover", "restart", "reconnect"])
def test_commit_whose_reply_is_lost_takes_effect_once(make_cluster, fault):
    cluster = make_cluster(
        start=False, server_count=1 if fault == "restart" else 2, gateway_count=1)
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor(32) as pool:
        cluster.start()
        account = create_shop(cluster)

        def prepare_case(database, statements):
            return open_session(
                account, f"CREATE DATABASE {database}", f"USE {database}",
                "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT)",
                "INSERT INTO t (n) VALUES (1), (2)",
                *(statement.format(database) for statement in statements),
            )

        def run_case(connection, command, has_lost_lock=False):
            replies = read_replies(connection, command)
            if has_lost_lock:
                assert get_error_number(connection, "DO 0") == ROLLED_BACK
                return replies
            return replies + read_replies(
                connection, "SELECT LAST_INSERT_ID(), ROW_COUNT(), @v, ISNULL(DATABASE());"
                " SHOW WARNINGS")

        expected_replies = [
            run_case(prepare_case(f"control{index}", statements), command.format(f"control{index}"))
            for index, (statements, command) in enumerate(COMMITTING_COMMANDS)
        ]
        connections = [
            prepare_case(f"case{index}", statements)
            for index, (statements, _) in enumerate(COMMITTING_COMMANDS)
        ]
        first_positions = read_positions(account)
        for connection in connections:
            query_rows(connection, "DO 0")  # An idle session would first ask for the sequence.
        proxy.drop_replies()
        futures = [
            pool.submit(run_case, connections[index], command.format(f"case{index}"),
                        "GET_LOCK" in str(statements) and fault != "reconnect")
            for index, (statements, command) in enumerate(COMMITTING_COMMANDS)
        ]
        wait_until(lambda: not read_positions(account) & first_positions, "each has committed")
        assert not any(future.done() for future in futures)
        if fault == "failover":
            kill_owner(account)
        elif fault == "restart":
            cluster.servers[0].restart()
        proxy.reset_connections()

        replies = [future.result() for future in futures]
        observer = account.connect()
        for index, (_, command) in enumerate(COMMITTING_COMMANDS):
            assert replies[index] == expected_replies[index][:len(replies[index])], command
            assert read_database(observer, f"case{index}") == read_database(
                observer, f"control{index}"), command
        metrics = cluster.get_server(account.get_owner()).read_metrics()
        assert metrics["tenantdb_commits_recovered_total"] >= len(COMMITTING_COMMANDS)


def read_positions(account):
    return {
        (database["name"], database["position"]) for database in account.get_status()["databases"]
        if database["name"].startswith("case")
    }


@pytest.mark.parametrize("member", ["g0", "s1"])
def test_open_transactions_continue_with_the_same_inputs(shop, member):
    insert = "INSERT INTO orders (note) VALUES (CONCAT_WS(' ', NOW(6), RAND(), UUID(), @step))"
    writer = open_session(
        shop, "SET @step = 1", "BEGIN", insert, "SET @step = @step + 1; SAVEPOINT s; " + insert,
        "ROLLBACK TO s", insert, "UPDATE stock SET amount = amount + 1 WHERE id = 1", member=member)
    assert get_error_number(writer, "INSERT INTO stock VALUES (2, 0)") == 1062
    rows = query_rows(writer, "SELECT * FROM orders")
    reader = open_session(shop, "START TRANSACTION WITH CONSISTENT SNAPSHOT", member=member)
    committed_reader = open_session(
        shop, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN",
        "SELECT amount FROM stock WHERE id = 3", member=member)
    shop.execute("UPDATE shop.stock SET amount = 5 WHERE id = 3")
    kill_owner(shop)

    with shop.connect("shop", member) as other:
        wait_until(
            lambda: get_error_number(other, "SELECT * FROM stock WHERE id = 1 FOR UPDATE NOWAIT"),
            "the idle transaction has its lock again")
        query_rows(other, "INSERT INTO orders (note) VALUES ('other')")
        assert other.insert_id() > 3
    assert query_rows(writer, "SELECT @step, LAST_INSERT_ID()") == [(2, 3)]
    writer.commit()
    assert [row[0] for row in rows] == [1, 3]
    assert shop.execute("SELECT * FROM shop.orders WHERE note != 'other'") == rows
    assert query_value(reader, "SELECT SUM(amount) FROM stock") == 0
    assert query_value(committed_reader, "SELECT SUM(amount) FROM stock") == 6


def test_transaction_survives_consecutive_failovers_and_moves(shop):
    connection = open_session(shop, "BEGIN", "UPDATE stock SET amount = 1 WHERE id = 0")
    for count in range(1, 4):
        assert query_value(connection, "SELECT SUM(amount) FROM stock") == count
        query_rows(connection, "UPDATE stock SET amount = amount + 1 WHERE id = 0")
        former_owner = kill_owner(shop)
        query_rows(connection, "DO 0")
        shop.execute("UPDATE shop.stock SET amount = amount + 100 WHERE id = 1")
        former_owner.start()
        wait_for_standby(shop)
        if count == 2:
            shop.move_to(former_owner.name)
    connection.commit()
    assert query_value(connection, "SELECT SUM(amount) FROM stock") == 304


def test_transaction_of_a_paused_owners_own_client_continues(shop):
    connection = open_session(
        shop, "BEGIN; INSERT INTO orders (note) VALUES (UUID())",
        "SELECT 1; SELECT REPEAT(id, 9000) FROM stock FOR UPDATE", member="s0")
    rows = query_rows(connection, "SELECT * FROM orders")
    shop.cluster.servers[0].pause()
    wait_until(lambda: shop.get_owner() == "s1", "s1 has taken over")
    shop.cluster.servers[0].resume()
    connection.commit()
    assert shop.execute("SELECT * FROM shop.orders") == rows


def test_late_replay_fails_only_if_another_transaction_had_its_locks(shop):
    inserter = open_session(shop, "BEGIN", "INSERT INTO stock VALUES (100, 1)")
    blind_writer = open_session(shop, "BEGIN", "UPDATE stock SET amount = amount + 1 WHERE id = 1")
    reader = open_session(shop, "BEGIN", "SELECT amount FROM stock WHERE id = 2 FOR UPDATE")
    # Every reply stays the same, but the snapshot no longer shows what the lock protects.
    guarded_reader = open_session(
        shop, "BEGIN", "SELECT id FROM stock WHERE id = 3 FOR UPDATE",
        "SELECT COUNT(*) FROM orders")
    fail_over_behind_gateway(
        shop, "BEGIN", "UPDATE stock SET amount = 10", "INSERT INTO orders VALUES ()", "COMMIT")
    assert [
        get_error_number(connection, "COMMIT")
        for connection in [inserter, blind_writer, reader, guarded_reader]
    ] == [None, ROLLED_BACK, ROLLED_BACK, ROLLED_BACK]
    assert shop.execute("SELECT amount FROM shop.stock WHERE id IN (1, 100)") == [(10,), (1,)]


def test_replay_shows_the_same_counters_and_sizes(shop):
    dump = open_session(
        shop, "START TRANSACTION WITH CONSISTENT SNAPSHOT", "SHOW CREATE TABLE orders",
        "SHOW TABLE STATUS", "SHOW INDEX FROM orders")
    fail_over_behind_gateway(shop, "INSERT INTO orders VALUES ()")
    assert query_rows(dump, "SELECT * FROM orders") == []


@pytest.mark.parametrize("is_blocked", [False, True])
def test_second_server_fails_during_the_replay(shop, is_blocked):
    connection = open_session(
        shop, "BEGIN", "INSERT INTO orders (note) VALUES (UUID())",
        "UPDATE stock SET amount = amount + 1 WHERE id = 1",
        "SELECT SUM(a.id + e.id) FROM stock a, stock b, stock c, stock d, stock e, stock f"
        " WHERE f.id < 8")
    rows = query_rows(connection, "SELECT * FROM orders")
    gateway = shop.cluster.gateways[0]
    gateway.pause()
    kill_owner(shop).start()
    wait_for_standby(shop)
    blocker = open_session(
        shop, "BEGIN", *["DELETE FROM stock WHERE id = 1"] * is_blocked, member="s1")
    gateway.resume()
    if is_blocked:
        wait_until(
            lambda: query_rows(blocker, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1] != "0",
            "the replay waits for the lock")
    else:
        wait_until(
            lambda: shop.cluster.run_json("top")["accounts"][0]["open_transactions"],
            "the replay starts")
    owner = shop.cluster.servers[1]
    assert owner.read_metrics()["tenantdb_transactions_replayed_total"] == 0
    owner.kill()
    assert get_error_number(connection, "COMMIT") == (ROLLED_BACK if is_blocked else None)
    assert query_rows(connection, "SELECT * FROM orders") == ([] if is_blocked else rows)
    assert query_value(connection, "SELECT SUM(amount) FROM stock") == int(not is_blocked)


def test_statement_is_not_sent_to_a_third_owner(shop):
    def is_running():
        return any("SLEEP(100)" in str(row) for row in shop.execute("SHOW PROCESSLIST"))

    connection = open_session(shop)
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(
            get_error_number, connection, "INSERT INTO orders (note) VALUES (SLEEP(100))")
        for _ in range(2):
            wait_for_standby(shop)
            wait_until(is_running, "the statement runs")
            kill_owner(shop).start()
        assert error_number.result() == ROLLED_BACK
    assert query_rows(connection, "SELECT * FROM orders") == []


def test_statement_outlasts_any_number_of_broken_connections(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = create_shop(cluster)
        update = "UPDATE stock SET amount = amount + 1 WHERE id = 1"
        holder = open_session(account, "BEGIN", update, member="s0")
        error_number = pool.submit(get_error_number, open_session(account), update)
        for wait_count in range(1, 6):
            wait_until(lambda: error_number.done() or wait_count <= int(
                query_rows(holder, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1]))
            proxy.reset_connections()
        holder.commit()
        assert error_number.result() is None
        assert query_value(holder, "SELECT SUM(amount) FROM stock") == 2


def test_reset_link_keeps_locks_and_temporary_tables(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with closing(ReplyProxy(cluster.servers[0])) as proxy:
        cluster.start()
        account = create_shop(cluster)
        connection = open_session(
            account, "DO GET_LOCK('job', 0)", "CREATE TEMPORARY TABLE drafts SELECT 1 AS id",
            "BEGIN", "UPDATE stock SET amount = 1")
        proxy.reset_connections()
        wait_until(lambda: cluster.servers[0].read_metrics()["tenantdb_sessions_resumed_total"])
        assert account.execute("SELECT GET_LOCK('job', 0)") == [(0,)]
        assert query_rows(connection, "SELECT id, RELEASE_LOCK('job') FROM drafts") == [(1, 1)]
        connection.commit()
        assert account.execute("SELECT SUM(amount) FROM shop.stock") == [(20,)]


def test_lost_reply_of_a_schema_change_keeps_locks_and_temporary_tables(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor(1) as executor:
        cluster.start()
        account = create_shop(cluster)
        connection = open_session(
            account, "DO GET_LOCK('job', 0)", "CREATE TEMPORARY TABLE drafts SELECT 1 AS id")
        observer = open_session(account, member="s0")
        proxy.drop_replies()
        change = executor.submit(query_rows, connection, "ALTER TABLE stock ADD note TEXT")
        wait_until(lambda: get_error_number(observer, "SELECT note FROM stock") is None)
        proxy.reset_connections()
        change.result()
        assert query_value(observer, "SELECT GET_LOCK('job', 0)") == 0
        assert query_rows(connection, "SELECT id, RELEASE_LOCK('job') FROM drafts") == [(1, 1)]


@pytest.mark.parametrize("value", ["DEFAULT", "@@global.time_zone"])
@pytest.mark.parametrize("zone, expected", [("SYSTEM", None), ("+05:00", ROLLED_BACK)])
def test_replay_does_not_assign_a_changed_default(shop, value, zone, expected):
    connection = open_session(
        shop, "BEGIN", "INSERT INTO orders VALUES ()", f"SET time_zone = {value}")
    shop.execute(f"SET GLOBAL time_zone = '{zone}'")
    kill_owner(shop)
    assert get_error_number(connection, "COMMIT") == expected
    assert query_value(connection, "SELECT @@time_zone") == "SYSTEM"


def test_lost_reply_of_a_write_after_a_move_passes_no_lock_to_a_waiter(make_cluster):
    cluster = make_cluster(start=False, server_count=2, gateway_count=1, copies=1)
    with closing(ReplyProxy(cluster.servers[1])) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = cluster.create_account(server="s0")
        account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)",
                        "INSERT INTO shop.t VALUES (1, 0)")
        holder = open_session(account, "BEGIN", "SELECT n FROM t WHERE id = 1 FOR UPDATE")
        account.move_to("s1")
        waiter, observer = (open_session(account, member="s1") for _ in range(2))
        increment = pool.submit(query_rows, waiter, "UPDATE t SET n = n + 10 WHERE id = 1")
        wait_until(
            lambda: query_rows(observer, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1] != "0")
        query_rows(holder, "DO 0")  # An idle session would first ask for the sequence.
        server, metric = cluster.servers[1], "tenantdb_statements_total"
        initial_count = server.read_metrics()[metric]
        proxy.drop_replies()
        error_number = pool.submit(get_error_number, holder, "UPDATE t SET n = n + 1 WHERE id = 1")
        wait_until(lambda: server.read_metrics()[metric] > initial_count, "the update has run")
        proxy.reset_connections()
        assert error_number.result() is None
        holder.commit()
        increment.result()
        assert query_value(observer, "SELECT n FROM t") == 11


def test_replay_does_not_repeat_set_global(shop):
    connection = open_session(
        shop, "BEGIN", "UPDATE stock SET amount = 1", "SET GLOBAL div_precision_increment = 5")
    shop.execute("SET GLOBAL div_precision_increment = 6")
    kill_owner(shop)
    connection.commit()
    assert shop.execute("SELECT @@div_precision_increment, SUM(amount) FROM shop.stock") == [
        (6, 20)]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_locks_of_a_lost_gateway_are_freed_within_five_seconds(make_cluster, fault):
    cluster = make_cluster(server_count=1, gateway_count=1)
    account = create_shop(cluster)
    with open_session(account, "DO GET_LOCK('job', 0)", "BEGIN", "UPDATE stock SET amount = 1"):
        waiter = open_session(account, member="s0")
        getattr(cluster.gateways[0], fault)()
        assert query_value(waiter, "SELECT GET_LOCK('job', 5)") == 1
        assert query_value(waiter, "SELECT SUM(amount) FROM stock FOR UPDATE WAIT 1") == 0


def test_lost_transaction_stays_open_until_the_client_is_told(shop):
    first_commands = [
        lambda connection: connection.ping(reconnect=False),
        lambda connection: connection.select_db("shop"),
    ]
    *connections, rolling_back = [
        open_session(shop, "BEGIN", f"SELECT amount FROM stock WHERE id = {index} FOR UPDATE")
        for index in range(len(first_commands) + 1)
    ]
    fail_over_behind_gateway(shop, "UPDATE stock SET amount = 10")
    wait_until(
        lambda: shop.cluster.servers[1].read_metrics()["tenantdb_transactions_lost_total"] == 3)
    for connection, send_command in zip(connections, first_commands):
        send_command(connection)
        assert connection.server_status & SERVER_STATUS.SERVER_STATUS_IN_TRANS
        assert get_error_number(connection, "COMMIT") == ROLLED_BACK
        connection.ping(reconnect=False)
        assert not connection.server_status & SERVER_STATUS.SERVER_STATUS_IN_TRANS
    read_replies(rolling_back, "/* pool */ rollback work; SELECT 1")


def test_rollback_hides_no_lost_lock_or_temporary_table(shop):
    connections = [
        open_session(shop, statement) for statement in
        ["DO GET_LOCK('job', 0)", "LOCK TABLES orders READ", "CREATE TEMPORARY TABLE m (a INT)"]
    ]
    shadowing = open_session(shop, "CREATE TEMPORARY TABLE stock (a INT)")
    kill_owner(shop)
    for connection in [*connections, shadowing]:
        connection.rollback()
        connection.ping(reconnect=False)
        assert get_error_number(connection, "DELETE FROM stock") == ROLLED_BACK
    # A retry would empty the base table.
    assert get_error_number(shadowing, "DELETE FROM stock") in (2006, 2013)
    for connection in connections:
        assert query_value(connection, "SELECT COUNT(*) FROM stock") == 20


def test_transaction_beyond_the_journal_limit_is_rolled_back(shop):
    connection = open_session(
        shop, "BEGIN", "INSERT INTO orders VALUES ()", f"DO '{'x' * (5 << 20)}'", "DO 0")
    kill_owner(shop)
    assert get_error_number(connection, "COMMIT") == ROLLED_BACK
    assert query_rows(connection, "SELECT * FROM orders") == []


@pytest.mark.parametrize("member", ["g0", "s1"])
@pytest.mark.parametrize("row_count, repeat_count", [(8000, 200), (30, 80_000)])
def test_result_continues_after_the_bytes_that_the_client_has(
    shop, member, row_count, repeat_count
):
    """The result is far larger than the buffers between the owner and the client."""
    cursor = open_session(shop, member=member).cursor(pymysql.cursors.SSCursor)
    cursor.execute(
        f"SELECT a.id, b.id, c.id, c.amount, NOW(6), REPEAT(UUID(), {repeat_count})"
        f" FROM stock a STRAIGHT_JOIN stock b STRAIGHT_JOIN stock c LIMIT {row_count}")
    rows = list(cursor.fetchmany(2))
    shop.execute("UPDATE shop.stock SET amount = 1")
    kill_owner(shop)
    rows += cursor.fetchall()
    assert len({row[:3] for row in rows}) == len(rows) == row_count
    assert len({row[3:5] for row in rows}) == 1
    assert all(row[5] == row[5][:36] * repeat_count for row in rows)


def test_auto_increment_value_is_never_issued_twice(make_cluster):
    cluster = make_cluster(server_count=2, settings={"storage.idle_timeout": "200ms"})
    account = create_shop(cluster)
    issued_ids = []

    def issue_ids():
        with account.connect("shop") as connection:
            for last_statement in ["ROLLBACK", "COMMIT"]:
                connection.begin()
                query_rows(connection, "INSERT INTO orders VALUES ()")
                issued_ids.append(connection.insert_id())
                query_rows(connection, "DELETE FROM orders")
                query_rows(connection, last_statement)

    issue_ids()
    wait_until(lambda: cluster.servers[0].read_metrics()["tenantdb_copies_open"] == 0)
    issue_ids()
    account.move_to("s1")
    issue_ids()
    cluster.stop()
    cluster.start()
    issue_ids()
    assert issued_ids == list(range(1, 9))
    wait_for_standby(account)
    kill_owner(account)
    issue_ids()
    cluster.get_server(account.get_owner()).restart()
    issue_ids()
    assert issued_ids == sorted(set(issued_ids))
