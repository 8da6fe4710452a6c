"""Schema changes and LOCK TABLES beside other sessions. Each test also runs on MariaDB."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

import pymysql
import pytest

from harness.background import run_in_background
from harness.lock_waits import open_session, start_blocked_statement
from harness.sql import Connection, get_error_number, query_rows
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

    def run_transactions(connection: Connection, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            connection.begin()
            query_rows(connection, "SELECT stock FROM products WHERE id = 1")
            update = "UPDATE products SET stock = stock + 1 WHERE id = 1"
            assert get_error_number(connection, update) in (None, 1213)
            connection.commit()

    with run_in_background(*(partial(run_transactions, tenant.connect()) for _ in range(3))):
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


def test_create_table_select_uses_the_definition_after_its_wait(tenant: Tenant) -> None:
    holder = open_session(tenant, "BEGIN", "SELECT * FROM products")
    statements = [
        start_blocked_statement(tenant, tenant.connect(), statement) for statement in (
            "ALTER TABLE products MODIFY price INT AFTER id",
            "CREATE TABLE backup SELECT * FROM products",
        )
    ]
    holder.commit()
    for statement in statements:
        statement.result()
    assert tenant.execute("SELECT stock, price FROM backup") == [(10, 999)]


def test_waiting_rename_precedes_waiting_writes(tenant: Tenant) -> None:
    holder = open_session(tenant, "LOCK TABLES archive WRITE")
    statements = [
        start_blocked_statement(tenant, tenant.connect(), statement) for statement in (
            "INSERT INTO archive (id) VALUES (2)",
            "RENAME TABLE archive TO retired, products TO archive",
            "INSERT INTO archive (id) VALUES (3)",
        )
    ]
    query_rows(holder, "UNLOCK TABLES")
    for statement in statements:
        statement.result()
    assert tenant.execute("SELECT id FROM archive ORDER BY id") == [(1,), (2,), (3,)]


@pytest.mark.parametrize("move_count", [1, 2])
@pytest.mark.parametrize(
    "change", ["RENAME TABLE archive TO retired, products TO archive", "TRUNCATE archive"])
def test_writes_stay_behind_a_waiting_schema_change_through_moves(
    tenant: Tenant, change: str, move_count: int
) -> None:
    reader = open_session(tenant, "BEGIN", "SELECT * FROM archive")
    inserts = [f"INSERT INTO archive (id) VALUES ({row_id})" for row_id in range(2, 6)]
    statements = [
        start_blocked_statement(tenant, tenant.connect(), text) for text in (change, *inserts)]
    for _ in range(move_count):
        tenant.move()
    reader.commit()
    for statement in statements:
        statement.result()
    assert tenant.execute("SELECT COUNT(*) FROM archive WHERE id > 1") == [(len(inserts),)]


@pytest.mark.parametrize("statement", [
    "CREATE OR REPLACE VIEW stocked AS SELECT 1", "DROP VIEW stocked",
    "RENAME TABLE stocked TO available",
])
def test_view_change_waits_for_its_users(tenant: Tenant, statement: str) -> None:
    reader = open_session(
        tenant, "CREATE VIEW stocked AS SELECT id FROM products", "BEGIN", "SELECT * FROM stocked")
    tenant.move()
    change = start_blocked_statement(tenant, tenant.connect(), statement)
    assert query_rows(reader, "SELECT id FROM stocked") == [(1,)]
    reader.commit()
    change.result()


def test_checksum_table_reads_like_a_select(tenant: Tenant) -> None:
    checksum = "CHECKSUM TABLE products"
    initial_rows = tenant.execute(checksum)
    reader = open_session(tenant, BEGIN_WITH_SNAPSHOT)
    writer = open_session(tenant, "LOCK TABLES products WRITE", "UPDATE products SET stock = 0")
    read = start_blocked_statement(tenant, reader, checksum)
    query_rows(writer, "UNLOCK TABLES")
    assert read.result() == initial_rows
    query_rows(reader, "DELETE FROM products")
    assert query_rows(reader, checksum)[0][1] == 0


def test_renamed_child_still_protects_its_parent(tenant: Tenant) -> None:
    holder = open_session(
        tenant, "CREATE TABLE offers (id INT, FOREIGN KEY (id) REFERENCES products (id))",
        "INSERT INTO offers VALUES (1)", "BEGIN", "INSERT INTO archive (id) VALUES (1)",
    )
    delete = start_blocked_statement(
        tenant, tenant.connect(), "DELETE FROM products WHERE id IN (SELECT id FROM archive)")
    with ThreadPoolExecutor(1) as executor:
        # Only MariaDB makes it wait for the DELETE.
        rename = executor.submit(tenant.execute, "RENAME TABLE offers TO deals")
        wait([rename], timeout=1)
        holder.commit()
        rename.result()
    with pytest.raises(pymysql.IntegrityError, match="1451"):
        delete.result()


def test_table_lock_wait_has_its_own_timeout(tenant: Tenant) -> None:
    holder = open_session(tenant, "LOCK TABLES products WRITE")
    reader = open_session(tenant, "SET innodb_lock_wait_timeout = 0")
    read = start_blocked_statement(tenant, reader, "SELECT id FROM products")
    other_reader = open_session(tenant, "SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 999")
    assert get_error_number(other_reader, "SELECT id FROM products") == 1205
    query_rows(holder, "UNLOCK TABLES")
    assert read.result() == [(1,)]


def test_create_table_select_uses_the_row_lock_timeout(tenant: Tenant) -> None:
    with open_session(tenant, "BEGIN", "UPDATE products SET stock = 0"):
        copier = open_session(tenant, "SET innodb_lock_wait_timeout = 1, max_statement_time = 20")
        assert get_error_number(copier, "CREATE TABLE backup SELECT * FROM products") == 1205


def test_drop_under_lock_tables_releases_the_waiters(tenant: Tenant) -> None:
    holder = open_session(tenant, "LOCK TABLES products WRITE, archive WRITE")
    read = start_blocked_statement(
        tenant, open_session(tenant, "SET max_statement_time = 20"), "SELECT * FROM archive")
    query_rows(holder, "DROP TABLE archive")
    with pytest.raises(pymysql.ProgrammingError, match="1146"):
        read.result()
    tenant.move()
    assert query_rows(holder, "SELECT id FROM products") == [(1,)]


def test_first_statement_gives_way_to_a_schema_change(tenant: Tenant) -> None:
    holder = open_session(tenant, "CREATE TABLE offers (id INT)", "LOCK TABLES offers WRITE")
    statements = [
        start_blocked_statement(tenant, tenant.connect(), statement) for statement in (
            "SELECT 1 FROM products, offers, archive",
            "RENAME TABLE archive TO swapped, products TO archive, swapped TO products",
        )
    ]
    query_rows(holder, "UNLOCK TABLES")
    assert [statement.result() for statement in statements] == [[], []]


def test_rollback_to_savepoint_keeps_the_metadata_locks_of_a_writer(tenant: Tenant) -> None:
    writer = open_session(
        tenant, "BEGIN", "DELETE FROM products", "SAVEPOINT written", "SELECT * FROM archive",
        "ROLLBACK TO written",
    )
    drop = start_blocked_statement(tenant, tenant.connect(), "DROP TABLE archive")
    writer.commit()
    drop.result()


def test_lock_tables_gives_way_to_a_schema_change(tenant: Tenant) -> None:
    holder = open_session(tenant, "CREATE TABLE offers (id INT)", "LOCK TABLES offers WRITE")
    with tenant.connect() as locker:
        lock = start_blocked_statement(
            tenant, locker, "LOCK TABLES archive READ, offers READ, products READ")
        swap = start_blocked_statement(
            tenant, tenant.connect(),
            "RENAME TABLE products TO swapped, archive TO products, swapped TO archive")
        query_rows(holder, "UNLOCK TABLES")
        lock.result()
    swap.result()


def test_write_stays_behind_a_swap_that_deadlocks_a_reader(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE archive_new LIKE archive")
    reader = open_session(tenant, "BEGIN", "SELECT * FROM products")
    statements = [
        start_blocked_statement(tenant, tenant.connect(), statement) for statement in (
            "RENAME TABLE archive TO retired, archive_new TO archive, products TO products_old",
            "INSERT INTO archive (id) VALUES (2)",
        )
    ]
    error_number = get_error_number(reader, "SELECT * FROM archive")
    reader.commit()
    for statement in statements:
        statement.result()
    assert (tenant.execute("SELECT id FROM archive"), error_number) == ([(2,)], 1213)


# On MariaDB, the insert into the child does not wait.
@pytest.mark.parametrize("tenant", ["tenantdb"], indirect=True)
@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("two_table_write", [
    "INSERT INTO archive SELECT * FROM products WHERE id = 9", "INSERT IGNORE reviews VALUES (9)"])
def test_write_stays_behind_a_swap_that_needs_a_waiters_table(
    tenant: Tenant, two_table_write: str, moves: bool
) -> None:
    tenant.execute("CREATE TABLE reviews (id INT, FOREIGN KEY (id) REFERENCES products (id))")
    reader = open_session(tenant, "BEGIN", "SELECT * FROM products")
    statements = [
        start_blocked_statement(tenant, tenant.connect(), statement) for statement in (
            "RENAME TABLE products TO retired, archive TO products, retired TO archive",
            two_table_write, "INSERT INTO products (id) VALUES (2)",
        )
    ]
    if moves:
        tenant.move()
    reader.commit()
    for statement in statements:
        statement.result()
    assert tenant.execute("SELECT id FROM products") == [(2,)]


def test_insert_select_regains_its_statement_lock_after_a_move(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE tags (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)",
        "INSERT INTO products (id) VALUES (2)")
    holder = open_session(tenant, "BEGIN", "SELECT * FROM products WHERE id = 2 FOR UPDATE")
    first = open_session(tenant, "BEGIN")
    insert = "INSERT IGNORE INTO tags (code) SELECT"
    # SLEEP() makes the first statement the last to ask for the lock again.
    first_insert = start_blocked_statement(tenant, first, f"{insert} id + SLEEP(0.1) FROM products")
    second_insert = start_blocked_statement(tenant, tenant.connect(), f"{insert} 1")
    tenant.move()
    holder.commit()
    first_insert.result()
    first.commit()
    second_insert.result()
    assert tenant.execute("SELECT code FROM tags ORDER BY id") == [(1,), (2,)]


def test_read_begins_a_transaction_if_its_table_becomes_innodb(tenant: Tenant) -> None:
    holder = open_session(tenant, "CREATE TABLE counters ENGINE=MyISAM SELECT 1 AS n",
                          "LOCK TABLES counters WRITE")
    reader = open_session(tenant, "SET autocommit = 0")
    read = start_blocked_statement(tenant, reader, "SELECT n FROM counters")
    query_rows(holder, "ALTER TABLE counters ENGINE=InnoDB")
    query_rows(holder, "UNLOCK TABLES")
    assert read.result() == [(1,)]
    query_rows(holder, "UPDATE counters SET n = 2")
    assert query_rows(reader, "SELECT n FROM counters") == [(1,)]
    reader.commit()


@pytest.mark.parametrize("statement, expected_error", [
    ("UPDATE counters SET n = n + 1", None), ("UPDATE counter_view SET n = n + 1", None),
    ("SELECT n FROM counters", None), ("INSERT INTO counters VALUES (2, 2, 2)", None),
    ("SET @n = (SELECT n FROM counters)", None), ("SELECT missing FROM counters", 1054)])
def test_statement_waits_for_the_definition_after_lock_tables(
    tenant: Tenant, statement: str, expected_error: int | None
) -> None:
    migration = open_session(
        tenant, "CREATE TABLE counters (id INT PRIMARY KEY, n INT)",
        "CREATE VIEW counter_view AS SELECT id, n FROM counters", "LOCK TABLES counters WRITE",
        "ALTER TABLE counters CHANGE n old_n INT")
    assert get_error_number(migration, "SELECT n FROM counters") == 1054
    result = start_blocked_statement(tenant, tenant.connect(), statement)
    query_rows(migration, "ALTER TABLE counters ADD n BIGINT")
    query_rows(migration, "UNLOCK TABLES")
    error = result.exception()
    assert (error and error.args[0]) == expected_error


@pytest.mark.parametrize("first_change, statement, second_change", [
    ("a MODIFY name VARCHAR(20) COLLATE utf8mb4_unicode_ci", "SELECT * FROM a JOIN b USING (name)",
     "b MODIFY name VARCHAR(20) COLLATE utf8mb4_unicode_ci"),
    ("a ADD n INT", "SELECT * FROM a UNION SELECT * FROM b", "b ADD n INT"),
    ("a DROP INDEX words", "SELECT * FROM a WHERE MATCH (name) AGAINST ('x')",
     "a ADD FULLTEXT words (name)")], ids=["1267", "1222", "1191"])
def test_other_binding_errors_wait_for_the_definition_after_lock_tables(
    tenant: Tenant, first_change: str, statement: str, second_change: str
) -> None:
    columns = "id INT PRIMARY KEY, name VARCHAR(20) COLLATE utf8mb4_general_ci"
    migration = open_session(
        tenant, f"CREATE TABLE a ({columns}, FULLTEXT words (name))", f"CREATE TABLE b ({columns})",
        "LOCK TABLES a WRITE, b WRITE", f"ALTER TABLE {first_change}")
    result = start_blocked_statement(tenant, tenant.connect(), statement)
    query_rows(migration, f"ALTER TABLE {second_change}")
    query_rows(migration, "UNLOCK TABLES")
    assert result.result() == []


def test_parse_error_does_not_wait_for_lock_tables(tenant: Tenant) -> None:
    expected_errors = {
        "SELECT * FROM t, t": 1066, "DELETE x FROM t": 1109, "SELECT @@missing FROM t": 1193,
        "SELECT 'a' COLLATE missing FROM t": 1273, "SELECT CAST(n AS DECIMAL(70, 2)) FROM t": 1426,
        "SELECT DATE 'x' FROM t": 1525, "SELECT ABS(1, 2) FROM t": 1582,
    }
    with (open_session(tenant, "CREATE TABLE t (n INT)", "LOCK TABLES t WRITE"),
          open_session(tenant, "SET lock_wait_timeout = 1") as connection):
        errors = {text: get_error_number(connection, text) for text in expected_errors}
    assert errors == expected_errors
