"""What a statement waits for, and what it sees afterwards. Each test also runs on MariaDB."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pymysql
import pytest

from harness.lock_waits import open_session, start_blocked_statement
from harness.sql import get_error_number, query_rows, query_value
from harness.tenant import Tenant

READ_COMMITTED = "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"
REPEATABLE_READ = "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ"
BEGIN_WITH_SNAPSHOT = "START TRANSACTION WITH CONSISTENT SNAPSHOT"
for_each_isolation = pytest.mark.parametrize(
    "isolation", [READ_COMMITTED, REPEATABLE_READ], ids=["read_committed", "repeatable_read"]
)


@pytest.fixture(autouse=True)
def create_tables(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE orders (id INT PRIMARY KEY, total INT)",
        "CREATE TABLE items (order_id INT, price INT, KEY (order_id))",
        "INSERT INTO orders VALUES (1, 0), (2, 7)",
    )


@for_each_isolation
def test_lock_on_unchanged_row_guards_other_rows(tenant: Tenant, isolation: str) -> None:
    tenant.execute("INSERT INTO items VALUES (1, 0)")

    def increment_price(increment_count: int) -> None:
        with open_session(tenant, isolation) as connection:
            for _ in range(increment_count):
                connection.begin()
                query_rows(connection, "SELECT id FROM orders WHERE id = 1 FOR UPDATE")
                price = query_value(connection, "SELECT price FROM items")
                query_rows(connection, f"UPDATE items SET price = {price + 1}")
                connection.commit()

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(increment_price, [100] * 4))
    assert tenant.execute("SELECT price FROM items") == [(400,)]


@for_each_isolation
@pytest.mark.parametrize("order_id", ["orders.id", "1"])
def test_subquery_of_locking_read_follows_the_wait(
    tenant: Tenant, isolation: str, order_id: str
) -> None:
    holder = open_session(
        tenant, "BEGIN", "SELECT * FROM orders FOR UPDATE", "INSERT INTO items VALUES (1, 5)")
    read = start_blocked_statement(
        tenant, open_session(tenant, isolation, "BEGIN"),
        f"SELECT (SELECT SUM(price) FROM items WHERE order_id = {order_id})"
        " FROM orders WHERE id = 1 FOR UPDATE",
    )
    holder.commit()
    assert read.result() == [(5,)]


@pytest.mark.parametrize("holder_statements, statement, expected_rows", [
    (
        ["SELECT * FROM orders FOR UPDATE", "INSERT INTO items VALUES (1, 5)"],
        f"UPDATE orders SET total = (SELECT SUM(price) FROM items WHERE order_id = {order_id})"
        " WHERE id = 1",
        [(1, 5), (2, 7)],
    ) for order_id in ("orders.id", "1")
] + [
    (
        ["UPDATE orders SET total = 100 WHERE id = 1"],
        "UPDATE orders a JOIN orders b USING (id) SET a.total = b.total + 1 WHERE a.id = 1",
        [(1, 101), (2, 7)],
    ),
    (
        ["UPDATE orders SET total = 100 WHERE id = 1"],
        "UPDATE orders SET total = 1 WHERE id IN (SELECT id FROM orders WHERE total = 0)",
        [(1, 100), (2, 7)],
    ),
    (
        ["INSERT INTO items VALUES (1, 5)"],
        "DELETE FROM orders WHERE NOT EXISTS (SELECT 1 FROM items WHERE order_id = orders.id)",
        [(1, 0)],
    ),
    (
        ["INSERT INTO items VALUES (1, 5)"],
        "INSERT INTO orders VALUES (3, (SELECT SUM(price) FROM items))",
        [(1, 0), (2, 7), (3, 5)],
    ),
    (
        ["UPDATE orders SET total = 7 - total"],
        "UPDATE orders SET total = 1 WHERE total = 0",
        [(1, 7), (2, 1)],
    ),
    (["UPDATE orders SET id = 3 WHERE id = 1"], "DELETE FROM orders WHERE total = 0", [(2, 7)]),
    (["UPDATE orders SET total = 9 WHERE id = 1"], "DELETE FROM orders WHERE total = 9", [(2, 7)]),
])
def test_read_committed_write_sees_the_awaited_commit(
    tenant: Tenant, holder_statements: list[str], statement: str, expected_rows: list[Any]
) -> None:
    holder = open_session(tenant, "BEGIN", *holder_statements)
    write = start_blocked_statement(tenant, open_session(tenant, READ_COMMITTED), statement)
    holder.commit()
    write.result()
    assert tenant.execute("SELECT * FROM orders ORDER BY id") == expected_rows


def test_read_committed_scan_locks_only_matching_rows(tenant: Tenant) -> None:
    with open_session(tenant, READ_COMMITTED, "BEGIN", "DELETE FROM orders WHERE total = 0"):
        tenant.execute(
            READ_COMMITTED, "SET innodb_lock_wait_timeout = 1",
            "UPDATE orders SET total = 8 WHERE total = 7",
        )


@pytest.mark.parametrize("prefix", ["SET @total =", "DO @total :="])
def test_assignment_reads_the_newest_version(tenant: Tenant, prefix: str) -> None:
    reader = open_session(tenant, BEGIN_WITH_SNAPSHOT)
    tenant.execute("UPDATE orders SET total = 1")
    query_rows(reader, f"{prefix} (SELECT total FROM orders WHERE id = 1)")
    assert query_value(reader, "SELECT @total") == 1


def test_skip_locked_scan_locks_gaps(tenant: Tenant) -> None:
    reader = open_session(
        tenant, "BEGIN", "SELECT * FROM orders WHERE id > 5 FOR UPDATE SKIP LOCKED")
    insert = start_blocked_statement(tenant, tenant.connect(), "INSERT INTO orders VALUES (7, 0)")
    reader.commit()
    insert.result()


def test_many_row_locks_are_skipped_and_time_out_like_few(tenant: Tenant) -> None:
    tenant.execute("INSERT INTO orders VALUES " + ",".join(f"({n}, 0)" for n in range(3, 51_000)))
    with open_session(tenant, "BEGIN", "UPDATE orders SET total = 1"):
        worker = open_session(tenant, "SET innodb_lock_wait_timeout = 1")
        for condition in ("id = 5", "id < 5"):
            query = f"SELECT id FROM orders WHERE {condition} FOR UPDATE SKIP LOCKED"
            assert query_rows(worker, query) == []
        assert get_error_number(worker, "DELETE FROM orders WHERE id = 5") == 1205


def test_restored_row_stays_visible_in_a_large_transaction(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE files (contents LONGBLOB)")
    writer = open_session(tenant, BEGIN_WITH_SNAPSHOT)
    tenant.execute("UPDATE orders SET total = 10")
    query_rows(writer, "UPDATE orders SET total = total - 1")
    query_rows(writer, "UPDATE orders SET total = total + 1")
    query_rows(writer, "INSERT INTO files VALUES (REPEAT('x', 2000000))")
    assert query_rows(writer, "SELECT total FROM orders") == [(10,), (10,)]


@pytest.mark.parametrize("query, is_locked", [
    ("SELECT * FROM (SELECT * FROM orders) derived", False),
    ("SELECT * FROM (SELECT SUM(total) FROM orders) derived", False),
    ("WITH common AS (SELECT * FROM orders) SELECT * FROM common", False),
    ("SELECT * FROM grouped_orders", False),
    ("SELECT * FROM all_orders", True),
    ("SELECT * FROM sorted_orders", True),
])
def test_locking_clause_reaches_only_merged_views(
    tenant: Tenant, query: str, is_locked: bool
) -> None:
    with open_session(
        tenant, "CREATE VIEW all_orders AS SELECT * FROM orders",
        "CREATE VIEW sorted_orders AS SELECT * FROM orders ORDER BY total",
        "CREATE VIEW grouped_orders AS SELECT total FROM orders GROUP BY total",
        "BEGIN", f"{query} FOR UPDATE",
    ):
        free_rows = tenant.execute("SELECT * FROM orders FOR UPDATE SKIP LOCKED")
        assert len(free_rows) == (0 if is_locked else 2)


def test_insert_select_gets_consecutive_ids(tenant: Tenant) -> None:
    holder = open_session(
        tenant, "CREATE TABLE copies (id INT AUTO_INCREMENT PRIMARY KEY, total INT)",
        "BEGIN", "SELECT * FROM orders WHERE id = 2 FOR UPDATE",
    )
    inserts = [
        start_blocked_statement(tenant, tenant.connect(), f"INSERT INTO copies (total) {rows}")
        for rows in ("SELECT total FROM orders", "VALUES (99)")
    ]
    holder.commit()
    for insert in inserts:
        insert.result()
    assert tenant.execute("SELECT total FROM copies ORDER BY id") == [(0,), (7,), (99,)]


@for_each_isolation
def test_myisam_writes_that_read_run_one_at_a_time(tenant: Tenant, isolation: str) -> None:
    tenant.execute("CREATE TABLE invoices (number INT, KEY (number)) ENGINE = MyISAM")
    inserts = ["INSERT INTO invoices SELECT IFNULL(MAX(number), 0) + 1 FROM invoices"] * 50
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(lambda _: tenant.execute(isolation, *inserts), range(6)))
    assert tenant.execute("SELECT COUNT(DISTINCT number) FROM invoices") == [(300,)]


@pytest.mark.parametrize("other_insert", [
    "INSERT IGNORE INTO tags (name) VALUES (1)",
    "INSERT IGNORE INTO tags (name) SELECT 1",
    "INSERT INTO tags (name) SELECT 1 ON DUPLICATE KEY UPDATE name = 1",
    "REPLACE INTO tags (name) SELECT 1",
])
@pytest.mark.parametrize("tenant", ["tenantdb"], indirect=True)  # MariaDB's holder has no lock.
def test_concurrent_myisam_inserts_of_one_key_succeed(tenant: Tenant, other_insert: str) -> None:
    """The upsert gets the key first, and then needs the counter that `other_insert` requests."""
    holder = open_session(
        tenant, "CREATE TABLE tags (id SERIAL, name INT UNIQUE) ENGINE = MyISAM", "BEGIN",
        "INSERT INTO tags (name) VALUES (1)")
    inserts = [
        start_blocked_statement(tenant, tenant.connect(), insert) for insert in
        ["INSERT INTO tags (name) VALUES (1) ON DUPLICATE KEY UPDATE name = 1", other_insert]]
    holder.rollback()
    for insert in inserts:
        insert.result()
    assert tenant.execute("SELECT name FROM tags") == [(1,)]


def test_read_committed_update_does_not_lock_a_derived_table(tenant: Tenant) -> None:
    with open_session(tenant, "BEGIN", "UPDATE orders SET total = 50 WHERE id = 2"):
        assert tenant.execute(
            READ_COMMITTED, "SET innodb_lock_wait_timeout = 1",
            "UPDATE orders SET total = (SELECT * FROM (SELECT MAX(total) FROM orders) derived)"
            " WHERE id = 1", "SELECT total FROM orders",
        ) == [(7,), (7,)]


@pytest.mark.parametrize("key", ["", "UNIQUE", "PRIMARY KEY"])
def test_waiting_child_insert_does_not_block_the_parents_holder(tenant: Tenant, key: str) -> None:
    holder = open_session(
        tenant, f"CREATE TABLE notes (id INT {key}, FOREIGN KEY (id) REFERENCES orders (id))",
        "BEGIN", "SELECT * FROM orders WHERE id = 1 FOR UPDATE",
    )
    insert = start_blocked_statement(tenant, tenant.connect(), "INSERT INTO notes VALUES (1)")
    query_rows(holder, "DELETE FROM orders WHERE id = 1")
    holder.commit()
    with pytest.raises(pymysql.IntegrityError, match="1452"):
        insert.result()


@pytest.mark.parametrize("committed_code, statement, expected_ids", [
    ("b", "UPDATE users SET code = 'a' WHERE id = 2", [(1,), (2,)]),
    ("a", "DELETE FROM users WHERE id = 2", [(1,)]),
])
def test_reused_unique_value_keeps_the_snapshots_row(
    tenant: Tenant, committed_code: str, statement: str, expected_ids: list[Any]
) -> None:
    reader = open_session(
        tenant, "CREATE TABLE users (id INT PRIMARY KEY, code CHAR UNIQUE)",
        "INSERT INTO users VALUES (1, 'a'), (2, 'b')", BEGIN_WITH_SNAPSHOT,
    )
    tenant.execute("DELETE FROM users WHERE id = 1", f"UPDATE users SET code = '{committed_code}'")
    query_rows(reader, statement)
    query = "SELECT id FROM users FORCE INDEX (code) WHERE code >= 'a' ORDER BY id"
    assert query_rows(reader, query) == expected_ids
