"""Schema changes and LOCK TABLES beside other sessions. Each test also runs on MariaDB."""

import threading

import pytest

from harness.background import run_in_background
from harness.lock_waits import open_session, start_blocked_statement
from harness.sql import get_error_number, query_rows
from harness.tenant import Tenant

BEGIN_WITH_SNAPSHOT = "START TRANSACTION WITH CONSISTENT SNAPSHOT"


@pytest.fixture(autouse=True)
def create_tables(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE products (id INT PRIMARY KEY, stock INT, price INT)",
        "CREATE TABLE archive LIKE products",
        "INSERT INTO products VALUES (1, 10, 999)",
    )


def test_table_copy_finishes_beside_readers_that_then_write(tenant: Tenant) -> None:
    rows = ",".join(f"({row_id}, 0, 0)" for row_id in range(2, 20_000))
    tenant.execute(f"INSERT INTO products VALUES {rows}")
    connection = tenant.connect()

    def run_transactions(stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            connection.begin()
            query_rows(connection, "SELECT stock FROM products WHERE id = 1")
            update = "UPDATE products SET stock = stock + 1 WHERE id = 1"
            assert get_error_number(connection, update) in (None, 1213)
            connection.commit()

    with run_in_background(run_transactions):
        tenant.execute("ALTER TABLE products MODIFY stock DECIMAL(12, 0)")


def test_older_snapshot_reads_all_but_a_new_index(tenant: Tenant) -> None:
    reader = open_session(tenant, BEGIN_WITH_SNAPSHOT)
    tenant.execute(
        "UPDATE products SET stock = 0", "CREATE INDEX price ON products (price)",
        "RENAME TABLE products TO goods",
    )
    assert query_rows(reader, "SELECT * FROM goods") == [(1, 10, 999)]
    lookup = "SELECT * FROM goods FORCE INDEX (price) WHERE price = 999"
    assert get_error_number(reader, lookup) == 1412


def test_rollback_to_savepoint_releases_later_metadata_locks(tenant: Tenant) -> None:
    dump = open_session(
        tenant, BEGIN_WITH_SNAPSHOT, "SELECT * FROM archive", "SAVEPOINT dump",
        "SELECT * FROM products, archive",
    )
    tenant.move()
    query_rows(dump, "ROLLBACK TO dump")
    tenant.execute("SET lock_wait_timeout = 10", "ALTER TABLE products ADD weight INT")
    drop = start_blocked_statement(tenant, tenant.connect(), "DROP TABLE archive")
    dump.commit()
    drop.result()
