"""A move is invisible to a statement that is running."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest
from pymysql.constants import CLIENT

from harness import query_rows, query_value, wait_until
from harness.background import run_in_background
from harness.sql import get_error_number, read_replies
from harness.tenant import Tenant

INTERRUPTED, LOCK_TIMEOUT, STATEMENT_TIMEOUT = 1317, 1205, 1969


def create_shop(account):
    tenant = Tenant.create_in_account(account)
    tenant.execute(
        "CREATE TABLE numbers (n INT PRIMARY KEY)",
        "INSERT INTO numbers VALUES " + ", ".join(f"({n})" for n in range(1, 101)),
        "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, n INT, added DATETIME(6))",
    )
    return tenant


@pytest.fixture
def shop(account):
    return create_shop(account)


def keep_moving(tenant, moves):
    def move_until(stop_event):
        while not stop_event.is_set():
            moves.append(tenant.move())

    return run_in_background(move_until)


def find_process(tenant, connection):
    """Returns the database and the statement."""
    return tenant.execute(
        f"SELECT db, info FROM information_schema.processlist WHERE id = {connection.thread_id()}")


def test_long_write_and_ddl_finish_however_often_the_account_moves(shop):
    moves = []
    with keep_moving(shop, moves):
        shop.execute(
            "INSERT INTO items (n) SELECT n + SLEEP(0.015) FROM numbers",
            "CREATE TABLE copy SELECT id, n + SLEEP(0.015) AS n FROM items")
    assert len(moves) >= 2
    assert shop.execute("SELECT COUNT(*), SUM(id = n) FROM copy") == [(100, 100)]


def test_restarted_statement_keeps_its_time(shop):
    statement = "INSERT INTO items (n, added) VALUES (SLEEP(1), NOW(6))"
    with shop.connect() as connection, ThreadPoolExecutor() as pool:
        insert = pool.submit(query_rows, connection, statement)
        wait_until(lambda: find_process(shop, connection) == [(shop.database, statement)])
        ((time_before_move,),) = shop.execute("SELECT NOW(6)")
        shop.move()
        insert.result()
        assert query_value(connection, "SELECT added FROM items") < time_before_move


def test_timeouts_expire_although_moves_restart_the_wait(shop):
    with shop.connect(autocommit=False) as holder, shop.connect() as waiter, keep_moving(shop, []):
        query_rows(holder, "UPDATE numbers SET n = 0 * GET_LOCK('job', 0) WHERE n = 1")
        for limit, expected in [
            ("max_statement_time", STATEMENT_TIMEOUT), ("innodb_lock_wait_timeout", LOCK_TIMEOUT)
        ]:
            statement = f"SET STATEMENT {limit} = 1 FOR DELETE FROM numbers"
            assert get_error_number(waiter, statement) == expected
        assert query_value(waiter, "SELECT GET_LOCK('job', 1)") == 0


@pytest.mark.parametrize("server", ["s0", "s1", "s2"])
@pytest.mark.parametrize("statement, kill, expected", [
    ("SELECT SLEEP(100)", "KILL QUERY", INTERRUPTED),
    ("UPDATE numbers SET n = SLEEP(100) WHERE n = 1", "KILL QUERY", INTERRUPTED),
    ("UPDATE numbers SET n = SLEEP(100) WHERE n = 1", "KILL", 2013),
])
def test_statement_on_the_former_owner_is_listed_and_can_be_killed(
    account, shop, server, statement, kill, expected
):
    connection = account.connect(shop.database, server, autocommit=False)
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(get_error_number, connection, statement)
        for move_account in [lambda: None, shop.move]:
            move_account()
            wait_until(lambda: find_process(shop, connection) == [(shop.database, statement)])
        shop.execute(f"{kill} {connection.thread_id()}")
        assert error_number.result() == expected
    if expected == INTERRUPTED:
        query_rows(connection, "DO SLEEP(0.3)")  # The order does not reach a later statement.
        connection.rollback()
    assert shop.execute("SELECT MIN(n) FROM numbers FOR UPDATE") == [(1,)]


# {n} is a random number. The pauses let cutovers fall inside statements.
SCRIPT_STATEMENTS = [
    "BEGIN", "COMMIT", "ROLLBACK", "COMMIT AND CHAIN", "START TRANSACTION WITH CONSISTENT SNAPSHOT",
    "SET TRANSACTION READ ONLY", "SET autocommit = {n} % 2",
    "SAVEPOINT s", "ROLLBACK TO s", "RELEASE SAVEPOINT s",
    "INSERT INTO items (n) SELECT n + SLEEP(0.002) FROM numbers LIMIT {n}",
    "INSERT INTO items (n) VALUES ({n}), (SLEEP(0.005)) RETURNING id",
    "INSERT IGNORE INTO numbers VALUES (98 + {n}), (SLEEP(0.005))",
    "INSERT INTO numbers VALUES (200 + {n}), (1 + SLEEP(0.005))",
    "UPDATE items SET n = (@total := IFNULL(@total, 0) + 1) + SLEEP(0.002) ORDER BY id LIMIT {n}",
    "UPDATE items SET n = n + GET_LOCK('a', 0) ORDER BY id LIMIT 1",
    "DELETE FROM items ORDER BY id LIMIT {n}",
    "SELECT id, n FROM items ORDER BY id FOR UPDATE",
    "SELECT LAST_INSERT_ID(), ROW_COUNT(), FOUND_ROWS(), @total", "SHOW WARNINGS",
    "CREATE TEMPORARY TABLE scratch (id INT AUTO_INCREMENT PRIMARY KEY, n INT)",
    "INSERT INTO scratch (n) SELECT n + SLEEP(0.002) FROM numbers LIMIT {n}",
    "UPDATE scratch, items SET scratch.n = items.n, items.n = {n} WHERE scratch.id = 1",
    "SELECT REPEAT(n, 1000), SLEEP(0.0002) FROM numbers UNION ALL SELECT id, n FROM scratch",
    "DROP TEMPORARY TABLE scratch",
    "SELECT GET_LOCK('a', 0), SLEEP(0.005)", "SELECT RELEASE_LOCK('a'), SLEEP(0.005)",
    "SELECT RELEASE_ALL_LOCKS()",
    "LOCK TABLES items WRITE, numbers READ", "UNLOCK TABLES",
    "CREATE INDEX by_n ON items (n)", "DROP INDEX by_n ON items",
    "PREPARE p FROM 'INSERT INTO items (n) VALUES (? + SLEEP(0.005))'", "EXECUTE p USING {n}",
]


def run_script(tenant, script):
    replies = []
    with tenant.connect(client_flag=CLIENT.MULTI_STATEMENTS) as connection:
        for command in script:
            try:
                replies.append(read_replies(connection, command))
            except pymysql.Error as error:
                replies.append(error.args)
    return replies


@pytest.mark.parametrize("seed", range(int(os.environ.get("TENANTDB_SCRIPT_SEEDS", 2))))
def test_random_script_gets_the_same_replies_with_and_without_moves(cluster, seed):
    generator = random.Random(seed)
    script = [
        "; ".join(
            generator.choice(SCRIPT_STATEMENTS).format(n=generator.randint(1, 5))
            for _ in range(generator.choice([1, 1, 3]))
        ) for _ in range(1000)
    ]
    resting, moving = (create_shop(cluster.create_account(server="s0")) for _ in range(2))
    moves = []
    with keep_moving(moving, moves), ThreadPoolExecutor() as pool:
        expected, actual = pool.map(run_script, [resting, moving], [script] * 2)
    assert len(moves) >= 2
    for index, command in enumerate(script):
        assert actual[index] == expected[index], (command, script[max(0, index - 8):index])
