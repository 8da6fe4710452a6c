"""A replay takes the original's locks, and continues only if nobody has had them meanwhile."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_rows, wait_until
from harness.shop import (
    ROLLED_BACK, create_shop, fail_over_behind_gateway, kill_owner, open_session, wait_for_standby,
    wait_for_statement,
)
from harness.sql import get_error_number


@pytest.fixture
def shop(make_cluster):
    return create_shop(make_cluster(server_count=2, gateway_count=2))


def test_replay_is_rolled_back_after_a_conflicting_lock_without_a_commit(shop):
    expected_errors = {
        "SELECT id FROM stock WHERE id = 0 FOR UPDATE": ROLLED_BACK,
        "UPDATE stock a, stock b SET b.amount = 1 WHERE a.id = 1 AND b.id = 8": ROLLED_BACK,
        "UPDATE stock SET amount = 1 WHERE id = 2": ROLLED_BACK,
        "INSERT INTO orders VALUES ()": ROLLED_BACK,
        "SELECT id FROM stock WHERE id = 3 LOCK IN SHARE MODE": None,
        "UPDATE stock SET amount = 1 WHERE id = 9": None,
    }
    connections = {text: open_session(shop, "BEGIN", text) for text in expected_errors}
    fail_over_behind_gateway(
        shop, "SELECT * FROM stock WHERE id <= 3 LOCK IN SHARE MODE",
        "SELECT * FROM stock WHERE id = 1 FOR UPDATE", "LOCK TABLES orders READ", "UNLOCK TABLES")
    assert expected_errors == {
        text: get_error_number(connection, "DO 0") for text, connection in connections.items()}


def test_short_keys_of_different_tables_do_not_conflict(shop):
    shop.execute("CREATE TABLE invoices LIKE orders", database="shop")
    connection = open_session(
        shop, "BEGIN", "INSERT INTO stock SELECT 20 + a.id * 20 + b.id, 0 FROM stock a, stock b")
    fail_over_behind_gateway(shop, "INSERT INTO invoices VALUES " + ", ".join(["()"] * 300))
    connection.commit()


@pytest.mark.parametrize("scan_count, expected_error", [(20, None), (140, ROLLED_BACK)])
def test_replay_is_rolled_back_once_the_lock_history_has_overflowed(
    shop, scan_count, expected_error
):
    writer = open_session(shop, "BEGIN", "DELETE FROM stock WHERE id = 0")
    reader = open_session(shop, "BEGIN", "SELECT * FROM stock")
    fail_over_behind_gateway(
        shop, "INSERT INTO orders VALUES " + ", ".join(["()"] * 8000),
        *["SELECT COUNT(note) FROM orders FOR UPDATE"] * scan_count)
    assert get_error_number(writer, "COMMIT") == expected_error
    reader.commit()


def test_replay_is_rolled_back_after_a_commit_under_its_lock_on_an_earlier_owner(shop):
    """The lock history of the last owner is empty, so only the commit is evidence."""
    lock = "SELECT id FROM stock WHERE id = 0 FOR UPDATE"
    connection = open_session(shop, "BEGIN", lock, "SELECT COUNT(*) FROM orders")
    shop.cluster.gateways[0].pause()
    kill_owner(shop).start()
    shop.execute("BEGIN", lock, "INSERT INTO orders VALUES ()", "COMMIT", database="shop")
    wait_for_standby(shop)
    kill_owner(shop)
    shop.cluster.gateways[0].resume()
    assert get_error_number(connection, "DO 0") == ROLLED_BACK


@pytest.mark.parametrize("event", ["move", "failover"])
def test_lock_history_outlasts_a_change_of_owner(shop, event):
    """A failover leaves only the fact that some lock was used."""
    locks = [f"SELECT id FROM stock WHERE id = {index} FOR UPDATE" for index in range(2)]
    connections = [open_session(shop, "BEGIN", lock) for lock in locks]
    shop.execute("INSERT INTO shop.orders VALUES " + ", ".join(["()"] * 8000))
    shop.cluster.gateways[0].pause()
    kill_owner(shop).start()
    scans = ["SELECT COUNT(note) FROM orders FOR UPDATE"] * 5
    shop.execute(*scans, locks[0], *scans, database="shop")
    wait_for_standby(shop)
    if event == "move":
        shop.move_to("s0")
        shop.move_to("s1")
    else:
        kill_owner(shop)
    shop.cluster.gateways[0].resume()
    errors = [get_error_number(connection, "DO 0") for connection in connections]
    assert errors == [ROLLED_BACK, None if event == "move" else ROLLED_BACK]


@pytest.mark.parametrize("statement, expected_error", [
    ("SELECT * FROM stock", None),
    ("LOCK TABLES stock READ", ROLLED_BACK),
    ("DELETE FROM stock", ROLLED_BACK),
])
def test_replay_after_two_restarts_depends_on_locks_between_them(
    make_cluster, statement, expected_error
):
    shop = create_shop(make_cluster(server_count=1, gateway_count=1))
    server = shop.cluster.servers[0]
    connection = open_session(shop, "BEGIN", "UPDATE stock SET amount = 1 WHERE id = 0")
    shop.cluster.gateways[0].pause()
    server.kill()
    server.start()
    with open_session(shop, "BEGIN", statement, member="s0"):
        server.kill()
    server.start()
    shop.cluster.gateways[0].resume()
    assert get_error_number(connection, "COMMIT") == expected_error


def test_replay_does_not_continue_without_the_locks_of_a_timed_out_statement(shop):
    holder = open_session(shop, "BEGIN", "DELETE FROM stock WHERE id = 1")
    connection = open_session(shop, "BEGIN", "INSERT INTO orders VALUES ()")
    assert get_error_number(connection, "SELECT * FROM stock FOR UPDATE NOWAIT") == 1205
    holder.rollback()
    kill_owner(shop)
    assert get_error_number(connection, "COMMIT") == ROLLED_BACK


@pytest.mark.parametrize("isolation, first_statement, second_statement", [
    ("READ COMMITTED", "DELETE FROM jobs WHERE state = 1", "DELETE FROM jobs WHERE id = 20"),
    ("READ COMMITTED", "DELETE FROM jobs WHERE id < 15", "INSERT INTO jobs VALUES (5, 0)"),
    ("REPEATABLE READ", "INSERT INTO jobs VALUES (5, 0)",
     "SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED"),
])
def test_replays_in_reverse_order_do_not_wait(shop, isolation, first_statement, second_statement):
    shop.execute(
        "CREATE TABLE jobs (id INT PRIMARY KEY, state INT)",
        "INSERT INTO jobs VALUES (10, 1), (20, 2)", database="shop")
    setup = [
        "SET innodb_lock_wait_timeout = 1", f"SET TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN"]
    first = open_session(shop, *setup, first_statement, member="g0")
    second = open_session(shop, *setup, second_statement, member="g1")
    shop.cluster.gateways[0].pause()
    kill_owner(shop)
    query_rows(second, "DO 0")
    shop.cluster.gateways[0].resume()
    first.commit()
    second.commit()


def test_replay_locks_no_gap_of_many_skipped_inserts(shop):
    def make_insert(first_id):
        return "INSERT INTO jobs VALUES " + ", ".join(
            f"({row_id})" for row_id in range(first_id, 2000, 2))

    shop.execute("CREATE TABLE jobs (id INT PRIMARY KEY)", make_insert(2), database="shop")
    setup = ["SET innodb_lock_wait_timeout = 1", "BEGIN"]
    producer = open_session(shop, *setup, make_insert(1))
    consumer = open_session(shop, *setup, "SELECT * FROM jobs FOR UPDATE SKIP LOCKED", member="g1")
    shop.cluster.gateways[0].pause()
    kill_owner(shop)
    query_rows(consumer, "DO 0")
    shop.cluster.gateways[0].resume()
    producer.commit()
    consumer.commit()


def test_failover_keeps_the_assignments_of_a_timed_out_statement(shop):
    connection = open_session(shop, "BEGIN", "INSERT INTO orders VALUES ()", "SET @count = 0")
    assert get_error_number(
        connection, "SET STATEMENT max_statement_time = 0.2 FOR SELECT SUM(@count := @count + 1)"
        " FROM stock a, stock b, stock c, stock d, stock e, stock f, stock g") == 1969
    kill_owner(shop)
    assert get_error_number(connection, "DO 0") == ROLLED_BACK
    assert query_rows(connection, "SELECT @count > 0") == [(1,)]


@pytest.mark.parametrize("late_gateway", [0, 1])
def test_replay_does_not_take_released_locks_again(shop, late_gateway):
    insert = "INSERT INTO stock VALUES ({0}, 0)"
    undoing_commands = [
        f"{insert}, (0, 0)",
        f"SAVEPOINT a; {insert}; DELETE FROM stock WHERE id = 1; ROLLBACK TO a",
        f"SELECT * FROM stock; SAVEPOINT a; {insert}; SAVEPOINT b; RELEASE SAVEPOINT b;"
        " UPDATE stock SET amount = 1 WHERE id = {0}; ROLLBACK TO a",
    ]
    connections = [[], []]
    for row_id, command in enumerate(undoing_commands, 100):
        undoer = open_session(shop, "SET innodb_lock_wait_timeout = 1", "BEGIN")
        for statement in command.format(row_id).split(";"):
            assert get_error_number(undoer, statement) in (None, 1062)
        query_rows(undoer, insert.format(row_id + 100))
        connections[0].append(undoer)
        connections[1].append(open_session(
            shop, "SET innodb_lock_wait_timeout = 1", "BEGIN", insert.format(row_id), member="g1"))
    shop.cluster.gateways[late_gateway].pause()
    kill_owner(shop)
    for connection in connections[1 - late_gateway]:
        query_rows(connection, "DO 0")
    shop.cluster.gateways[late_gateway].resume()
    for connection in connections[late_gateway]:
        query_rows(connection, "DO 0")
    other = open_session(shop, "SET innodb_lock_wait_timeout = 0")
    row_ids = [100, 101, 102, 200, 201, 202]
    assert {get_error_number(other, insert.format(row_id)) for row_id in row_ids} == {1205}
    for connection in connections[0] + connections[1]:
        connection.commit()
    assert [row[0] for row in query_rows(other, "SELECT id FROM stock WHERE id >= 20")] == row_ids


@pytest.mark.parametrize("is_opening", [False, True])
def test_savepoint_keeps_its_kind_through_a_move_and_a_failover(shop, is_opening):
    read = "SELECT amount FROM stock WHERE id = 1"
    connection = open_session(shop, "SET innodb_lock_wait_timeout = 0", "BEGIN", "SAVEPOINT a")
    if not is_opening:
        with open_session(shop, "BEGIN", "DELETE FROM stock WHERE id = 0"):
            assert get_error_number(connection, "DELETE FROM stock WHERE id = 0") == 1205
    shop.move_to("s1")
    query_rows(connection, "SAVEPOINT b")
    assert query_rows(connection, read) == [(0,)]
    shop.execute("UPDATE shop.stock SET amount = 1")
    wait_for_standby(shop)
    kill_owner(shop)
    query_rows(connection, "ROLLBACK TO b")
    assert query_rows(connection, read) == [(int(is_opening),)]
    query_rows(connection, "ROLLBACK TO a")
    assert query_rows(connection, read) == [(1,)]
    assert get_error_number(connection, "ROLLBACK TO b") == 1305


@pytest.mark.parametrize("late_gateway", [0, 1])
def test_replay_does_not_lock_the_keys_of_skipped_rows(shop, late_gateway):
    shop.execute(
        "CREATE TABLE items (id INT PRIMARY KEY, stock_id INT UNIQUE,"
        " FOREIGN KEY (stock_id) REFERENCES stock (id))", database="shop")
    setup = ["SET innodb_lock_wait_timeout = 1", "BEGIN"]
    connections = [
        open_session(shop, *setup, "INSERT IGNORE items VALUES (1, 1), (2, 1), (3, 99), (4, 4)"),
        open_session(shop, *setup, "INSERT items VALUES (2, 2), (3, 3)", member="g1"),
    ]
    shop.cluster.gateways[late_gateway].pause()
    kill_owner(shop)
    query_rows(connections[1 - late_gateway], "DO 0")
    shop.cluster.gateways[late_gateway].resume()
    query_rows(connections[late_gateway], "DO 0")
    other = open_session(shop, "SET innodb_lock_wait_timeout = 0")
    for row_id in range(1, 5):
        assert get_error_number(other, f"INSERT items VALUES ({row_id}, NULL)") == 1205
    for connection in connections:
        connection.commit()
    assert query_rows(other, "SELECT * FROM items") == [(1, 1), (2, 2), (3, 3), (4, 4)]


@pytest.mark.parametrize("late_gateway", [0, 1])
def test_replay_does_not_lock_the_new_keys_of_skipped_updates(shop, late_gateway):
    shop.execute("CREATE TABLE items (id INT PRIMARY KEY, code INT UNIQUE)",
                 "INSERT items VALUES (1, 1), (2, 2), (3, 3)", database="shop")
    setup = ["SET innodb_lock_wait_timeout = 1", "BEGIN"]
    update = "UPDATE IGNORE items SET code = IF(id = 2, 1, 9), id = id + 10 WHERE id IN (2, 3)"
    connections = [open_session(shop, *setup, update),
                   open_session(shop, *setup, "INSERT items VALUES (12, 12)", member="g1")]
    shop.cluster.gateways[late_gateway].pause()
    kill_owner(shop)
    query_rows(connections[1 - late_gateway], "DO 0")
    shop.cluster.gateways[late_gateway].resume()
    for connection in connections:
        connection.commit()
    assert shop.execute("SELECT * FROM shop.items ORDER BY id") == [
        (1, 1), (2, 2), (12, 12), (13, 9)]


def test_replay_does_not_lock_a_skipped_row_that_is_its_own_parent(shop):
    shop.execute(
        "CREATE TABLE nodes (id INT PRIMARY KEY, code INT UNIQUE, parent INT NOT NULL,"
        " UNIQUE (parent, id), FOREIGN KEY (parent) REFERENCES nodes (id))",
        "INSERT INTO nodes VALUES (1, 1, 1)", database="shop")
    setup = ["SET innodb_lock_wait_timeout = 1", "BEGIN"]
    connections = [
        open_session(shop, *setup, f"INSERT IGNORE nodes VALUES {row}")
        for row in [(5, 1, 5), (5, 5, 1)]]
    kill_owner(shop)
    assert [get_error_number(connection, "DO 0") for connection in connections] == [None, None]


@pytest.mark.parametrize("event", ["move", "failover"])
def test_unused_snapshot_stays_discarded_on_the_next_owner(shop, event):
    read, update = "SELECT amount FROM stock WHERE id = 1", "UPDATE shop.stock SET amount = {}"
    reader, idle = (open_session(shop, "BEGIN", f"{read} AND FALSE") for _ in range(2))
    shop.execute(update.format(1))
    query_rows(reader, "SELECT * FROM orders")
    query_rows(reader, f"{read} AND FALSE")
    shop.execute(update.format(2))
    if event == "move":
        shop.move_to("s1")
    else:
        kill_owner(shop)
    assert query_rows(reader, read) + query_rows(idle, read) == [(1,), (2,)]


@pytest.mark.parametrize("event", ["move", "stop"])
def test_planned_change_of_owner_repeats_no_statement(shop, event):
    connection = open_session(
        shop, "BEGIN", "DELETE FROM orders", "SHOW TABLES", "SHOW TABLE STATUS",
        "SELECT SYSDATE(6) FROM stock a, stock b, stock c")
    shop.execute("CREATE TABLE shop.invoices (id INT)")
    if event == "move":
        shop.move_to("s1")
    else:
        shop.cluster.servers[0].terminate()
    assert get_error_number(connection, "COMMIT") is None


def test_replay_gets_the_same_clock_readings_and_relevances(shop):
    shop.execute(
        "CREATE TABLE posts (body TEXT, FULLTEXT (body))",
        "INSERT INTO posts SELECT CONCAT('word', a.id) FROM stock a, stock b", database="shop")
    connections = [open_session(shop, "BEGIN", statement) for statement in (
        "SELECT SYSDATE(6) FROM stock",
        "SELECT SYSDATE(), SLEEP(a.id + b.id + c.id = 0) FROM stock a, stock b, stock c",
        "SELECT MATCH (body) AGAINST ('word1') FROM posts",
    )]
    fail_over_behind_gateway(shop, "INSERT INTO posts VALUES ('other')")
    assert [get_error_number(connection, "COMMIT") for connection in connections] == [None] * 3


def test_killed_commit_ends_its_transaction(shop):
    connection = open_session(shop, "BEGIN", "DELETE FROM stock")
    writers = [open_session(shop) for _ in range(6)]
    shop.cluster.run("account", "limits", shop.name, "--commit-rate", "1")
    with ThreadPoolExecutor(len(writers) + 1) as executor:
        for writer in writers:
            executor.submit(query_rows, writer, "INSERT INTO orders VALUES ()")
        wait_for_statement(shop, "INSERT INTO orders")
        error = executor.submit(get_error_number, connection, "COMMIT")
        wait_for_statement(shop, "COMMIT")
        shop.execute(f"KILL QUERY {connection.thread_id()}")
        kill_owner(shop)
        assert error.result() == 1317
    assert query_rows(connection, "SELECT @@in_transaction") == [(0,)]
    assert shop.execute("SELECT COUNT(*) FROM shop.stock FOR UPDATE NOWAIT") == [(20,)]


def test_unrelated_abort_does_not_fail_a_replay(shop):
    lock = "BEGIN; SELECT * FROM stock WHERE id = 1 FOR UPDATE"
    connection = open_session(shop, "BEGIN", "DELETE FROM stock WHERE id = 0")
    open_session(shop, *[lock] * 300).close()
    open_session(shop, lock, "COMMIT")
    kill_owner(shop)
    connection.commit()


@pytest.mark.parametrize("discards_logs", [False, True])
def test_replay_does_not_need_the_change_logs_of_unrelated_commits(make_cluster, discards_logs):
    shop = create_shop(make_cluster(server_count=1, gateway_count=1))
    shop.execute("CREATE TABLE shop.files (body LONGTEXT)")
    connection = open_session(shop, "BEGIN", "UPDATE stock SET amount = 1 WHERE id = 0")
    shop.execute(*["INSERT INTO shop.files VALUES (REPEAT('x', 100000))"] * 300)
    if discards_logs:
        shop.cluster.run("log", "discard", shop.name, "--accept-history-loss")
    shop.cluster.servers[0].kill()
    shop.cluster.servers[0].start()
    assert get_error_number(connection, "COMMIT") is None


@pytest.mark.parametrize("body_bytes, moves", [(None, False), (1, False), (1, True), (5e6, False)])
def test_use_of_a_lock_outlasts_the_change_logs(shop, body_bytes, moves):
    """The abort is recorded without changes, with a small commit, or before a staged one."""
    shop.execute("CREATE TABLE shop.files (body LONGTEXT) SELECT '' AS body")
    connection = open_session(shop, "BEGIN", "UPDATE stock SET amount = 1 WHERE id = 0")
    shop.cluster.gateways[0].pause()
    kill_owner(shop).start()
    shop.execute(
        f"UPDATE files, stock SET body = REPEAT(amount, {body_bytes}) WHERE id = 0" if body_bytes
        else "SELECT * FROM stock FOR UPDATE", database="shop")
    wait_for_standby(shop)
    kill_owner(shop).start()
    wait_for_standby(shop)
    if moves:
        shop.move_to("s1")
    shop.cluster.run("log", "discard", shop.name, "--accept-history-loss")
    shop.cluster.gateways[0].resume()
    # A COMMIT that went to the first owner would have an unknown outcome.
    owner = shop.cluster.get_server(shop.get_owner())
    wait_until(lambda: "cannot replay a transaction" in owner.read_log(), "the replay has failed")
    assert get_error_number(connection, "COMMIT") == ROLLED_BACK
