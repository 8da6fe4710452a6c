"""Which locks end before their transaction does."""

import pytest

from harness.lock_waits import open_session, start_blocked_statement
from harness.sql import get_error_number, query_rows
from harness.tenant import Tenant

LOCK_TIMEOUT = 1205
DEADLOCK = 1213
LOCK_POST = "SELECT id FROM posts WHERE id = 1 FOR UPDATE NOWAIT"


@pytest.fixture(autouse=True)
def create_posts(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE posts (id INT PRIMARY KEY, code INT UNIQUE, topic INT, KEY (topic))",
        "INSERT INTO posts VALUES (1, 1, 1)",
    )


def test_rollback_to_opening_savepoint_releases_row_locks(tenant: Tenant) -> None:
    read = "SELECT topic FROM posts"
    connection = open_session(tenant, "BEGIN", "SAVEPOINT opening")
    for topic in (1, 2, 3):
        query_rows(connection, LOCK_POST)
        assert query_rows(connection, read) == [(topic,)]
        query_rows(connection, "ROLLBACK TO opening")
        tenant.execute(LOCK_POST, "UPDATE posts SET topic = topic + 1")


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize(
    "first_statement", ["SELECT * FROM posts", "START TRANSACTION WITH CONSISTENT SNAPSHOT"])
def test_rollback_to_later_savepoint_keeps_row_locks(
    tenant: Tenant, isolation: str, first_statement: str
) -> None:
    with open_session(
        tenant, f"SET SESSION TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN", first_statement,
        "SAVEPOINT later", LOCK_POST, "ROLLBACK TO later",
    ):
        assert get_error_number(open_session(tenant), LOCK_POST) == LOCK_TIMEOUT


@pytest.mark.parametrize("statements", [
    ["INSERT INTO posts VALUES (5, 5, 5), (1, 6, 6)"],
    ["SAVEPOINT later", "INSERT INTO posts VALUES (5, 5, 5)", "ROLLBACK TO later"],
])
def test_undone_insert_releases_only_its_keys(tenant: Tenant, statements: list[str]) -> None:
    with open_session(tenant, "BEGIN", "INSERT INTO posts VALUES (2, 2, 2)") as connection:
        for statement in statements:
            assert get_error_number(connection, statement) in (None, 1062)
        other = open_session(tenant, "SET innodb_lock_wait_timeout = 0")
        query_rows(other, "INSERT INTO posts VALUES (5, 5, 5)")
        assert get_error_number(other, "INSERT INTO posts VALUES (7, 2, 7)") == LOCK_TIMEOUT


def test_undone_insert_keeps_the_lock_of_an_earlier_read(tenant: Tenant) -> None:
    insert = "INSERT INTO posts VALUES (5, 5, 5)"
    with open_session(
        tenant, "BEGIN", LOCK_POST, "SAVEPOINT later",
        "SELECT * FROM posts WHERE id = 5 FOR UPDATE", insert, "ROLLBACK TO later",
    ):
        other = open_session(tenant, "SET innodb_lock_wait_timeout = 0")
        assert get_error_number(other, insert) == LOCK_TIMEOUT


def test_gap_holder_inserts_the_key_of_a_waiting_insert(tenant: Tenant) -> None:
    holder = open_session(tenant, "BEGIN", "SELECT * FROM posts WHERE id > 1 FOR UPDATE")
    insertion = start_blocked_statement(
        tenant, open_session(tenant), "INSERT IGNORE INTO posts VALUES (2, 3, 3)")
    query_rows(holder, "INSERT INTO posts VALUES (2, 2, 2)")
    holder.commit()
    insertion.result()
    assert tenant.execute("SELECT code FROM posts WHERE id = 2") == [(2,)]


def expect_tenantdb_failure(bug_name: str) -> pytest.MarkDecorator:
    """Marks the run on tenantdb as expected to fail. The run on MariaDB must pass."""
    mark = pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/bugs/{bug_name}.md")
    return pytest.mark.parametrize(
        "tenant", [pytest.param("tenantdb", marks=mark), "mariadb"], indirect=True)


def test_row_that_ignore_skips_releases_its_primary_key(tenant: Tenant) -> None:
    insert = "INSERT IGNORE INTO posts VALUES (4, 4, 4), (5, 1, 5), (4, 7, 7), (6, 6, 6)"
    with open_session(tenant, "BEGIN", insert):
        other = open_session(tenant, "SET innodb_lock_wait_timeout = 0")
        errors = [get_error_number(other, f"SELECT * FROM posts WHERE {condition} FOR UPDATE")
                  for condition in ("id = 5", "id = 4", "id = 6", "code = 1")]
        assert errors == [None] + [LOCK_TIMEOUT] * 3


def test_row_that_update_ignore_skips_releases_its_new_key(tenant: Tenant) -> None:
    tenant.execute("INSERT INTO posts VALUES (2, 2, 2), (3, 3, 3)")
    with open_session(
        tenant, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN",
        "UPDATE IGNORE posts SET code = IF(id = 2, 1, 9), id = id + 10 WHERE id IN (2, 3)",
    ):
        other = open_session(tenant, "SET innodb_lock_wait_timeout = 0")
        errors = [get_error_number(other, statement) for statement in (
            "INSERT INTO posts VALUES (12, 12, 12)", "INSERT INTO posts VALUES (13, 13, 13)",
            "DELETE FROM posts WHERE id = 2", "DELETE FROM posts WHERE id = 1")]
        assert errors == [None] + [LOCK_TIMEOUT] * 3


@pytest.mark.parametrize("competing_row", ["(10, 8, 4, 4)", "(4, 10, 4, 4)"])
def test_ignored_upsert_keeps_the_absent_keys_that_it_assigns(
    tenant: Tenant, competing_row: str
) -> None:
    tenant.execute("ALTER TABLE posts ADD slug INT DEFAULT 5 UNIQUE")
    statement = ("INSERT IGNORE INTO posts VALUES (10, 10, 19, 5) ON DUPLICATE KEY UPDATE "
                 "id = VALUES(id), code = VALUES(code), topic = VALUES(topic)")
    holder = open_session(tenant, "BEGIN", LOCK_POST)
    upsert = start_blocked_statement(tenant, open_session(tenant), statement)
    assert get_error_number(holder, f"INSERT INTO posts VALUES {competing_row}") in (None, DEADLOCK)
    holder.commit()
    if upsert.exception() is not None:
        assert upsert.exception().args[0] == DEADLOCK
        tenant.execute("DELETE FROM posts WHERE slug = 4", statement)
    assert tenant.execute("SELECT * FROM posts") == [(10, 10, 19, 5)]


def test_insert_undone_after_a_move_releases_its_keys(tenant: Tenant) -> None:
    insert = "INSERT INTO posts VALUES (5, 5, 5)"
    earlier_insert = "INSERT INTO posts VALUES (2, 2, 2)"
    with open_session(tenant, "BEGIN", earlier_insert, "SAVEPOINT later", insert) as connection:
        tenant.move()
        query_rows(connection, "ROLLBACK TO later")
        other = open_session(tenant, "SET innodb_lock_wait_timeout = 0")
        assert get_error_number(other, insert) is None
        assert get_error_number(other, earlier_insert) == LOCK_TIMEOUT


def test_opening_savepoint_releases_row_locks_despite_a_temporary_table(tenant: Tenant) -> None:
    with open_session(
        tenant, "CREATE TEMPORARY TABLE drafts (id INT)", "BEGIN", "SAVEPOINT opening", LOCK_POST,
        "ROLLBACK TO opening",
    ):
        assert get_error_number(open_session(tenant), LOCK_POST) is None


def test_savepoint_after_use_of_a_temporary_table_keeps_row_locks(tenant: Tenant) -> None:
    with open_session(
        tenant, "CREATE TEMPORARY TABLE drafts (id INT)", "BEGIN", "SAVEPOINT opening",
        "INSERT INTO drafts VALUES (1)", "SAVEPOINT later", LOCK_POST, "ROLLBACK TO later",
    ) as connection:
        assert get_error_number(open_session(tenant), LOCK_POST) == LOCK_TIMEOUT
        tenant.move()
        query_rows(connection, "ROLLBACK TO opening")
        assert get_error_number(open_session(tenant), LOCK_POST) is None
        assert query_rows(connection, "SELECT * FROM drafts") == []


@expect_tenantdb_failure("partial_rollback_keeps_locks")
def test_33rd_opening_savepoint_releases_row_locks(tenant: Tenant) -> None:
    savepoints = [f"SAVEPOINT opening{number}" for number in range(1, 34)]
    with open_session(tenant, "BEGIN", *savepoints, LOCK_POST, "ROLLBACK TO opening33"):
        assert get_error_number(open_session(tenant), LOCK_POST) is None


@expect_tenantdb_failure("partial_rollback_keeps_locks")
def test_upsert_releases_its_unused_primary_key(tenant: Tenant) -> None:
    upsert = "INSERT INTO posts VALUES (5, 1, 5) ON DUPLICATE KEY UPDATE code = code"
    with open_session(tenant, "BEGIN", upsert):
        other = open_session(tenant, "SET innodb_lock_wait_timeout = 0")
        assert get_error_number(other, "INSERT INTO posts VALUES (5, 50, 50)") is None


@pytest.mark.parametrize("tenant, statement", [
    pytest.param(server, statement, id=f"{server}-{statement.split()[0]}", marks=pytest.mark.xfail(
        server == "tenantdb" and statement.startswith("REPLACE"), strict=True,
        raises=AssertionError, reason="journal/bugs/scan_passes_insert_that_waits_for_parent.md"))
    for server in ("tenantdb", "mariadb")
    for statement in ("INSERT INTO notes VALUES (5, 1)", "REPLACE INTO notes VALUES (5, 1)")
], indirect=["tenant"])
def test_locking_scan_waits_for_an_insert_that_waits_for_its_parent(
    tenant: Tenant, statement: str
) -> None:
    tenant.execute("CREATE TABLE notes (id INT PRIMARY KEY, post INT,"
                   " FOREIGN KEY (post) REFERENCES posts (id))")
    with open_session(tenant, "BEGIN", LOCK_POST):
        insertion = start_blocked_statement(tenant, tenant.connect(), statement)
        error_number = get_error_number(
            open_session(tenant, "SET innodb_lock_wait_timeout = 0"),
            "SELECT * FROM notes FORCE INDEX (PRIMARY) WHERE id > 1 FOR UPDATE")
    insertion.result()
    assert error_number == 1205


@pytest.mark.parametrize("statement", [
    "SELECT COUNT(*) FROM notes FOR UPDATE",
    "UPDATE posts SET topic = (SELECT COUNT(*) FROM notes) WHERE id = 1",
    "INSERT INTO totals SELECT post, COUNT(*) FROM notes GROUP BY post"])
def test_covering_scan_passes_an_insert_that_waits_for_its_parent(
    tenant: Tenant, statement: str
) -> None:
    tenant.execute(
        "CREATE TABLE totals (post INT, total INT)",
        "CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, post INT, body TEXT,"
        " FOREIGN KEY (post) REFERENCES posts (id))",
        "INSERT INTO notes (post, body) VALUES " + ", ".join(["(1, 'a')"] * 100))
    with open_session(tenant, "BEGIN", LOCK_POST) as holder:
        insertion = start_blocked_statement(
            tenant, tenant.connect(), "INSERT INTO notes (post, body) VALUES (1, 'b')")
        query_rows(holder, statement)
    insertion.result()


def test_scan_passes_an_insert_that_waits_for_its_transaction(tenant: Tenant) -> None:
    tenant.execute("INSERT INTO posts VALUES " + ", ".join(
        f"({row_id}, {row_id}, 0)" for row_id in range(10, 400, 10)))
    holder = open_session(tenant, "BEGIN", "DELETE FROM posts WHERE id > 15 AND id < 30")
    insertion = start_blocked_statement(
        tenant, tenant.connect(), "INSERT INTO posts VALUES (15, 20, 0)")
    query_rows(holder, "UPDATE posts SET topic = 7 WHERE id <= 20")
    holder.commit()
    insertion.result()


def test_scan_continues_after_the_failure_of_a_waiting_insert(tenant: Tenant) -> None:
    holder = open_session(tenant, "BEGIN", "INSERT INTO posts VALUES (2, 2, 2)")
    with open_session(tenant, "BEGIN") as inserter:
        insertion = start_blocked_statement(tenant, inserter, "INSERT INTO posts VALUES (5, 2, 5)")
        scan = start_blocked_statement(
            tenant, tenant.connect(), "SELECT * FROM posts WHERE id > 3 FOR UPDATE")
        holder.commit()
        assert insertion.exception().args[0] == 1062
        assert scan.result() == []


def test_read_committed_update_passes_a_waiting_insert(tenant: Tenant) -> None:
    holder = open_session(tenant, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN",
                          "INSERT INTO posts VALUES (2, 2, 2)")
    insertion = start_blocked_statement(
        tenant, tenant.connect(), "INSERT INTO posts VALUES (5, 2, 5)")
    query_rows(holder, "UPDATE posts SET topic = 7")
    holder.rollback()
    insertion.result()


def test_swap_keeps_its_locks_when_it_deadlocks_an_older_transaction(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE revised LIKE posts")
    reader = open_session(tenant, "BEGIN", "SELECT * FROM posts")
    other = open_session(tenant, "BEGIN", "SELECT * FROM revised")
    swap = start_blocked_statement(
        tenant, tenant.connect(), "RENAME TABLE posts TO retired, revised TO posts")
    read = start_blocked_statement(tenant, other, "SELECT * FROM posts")
    insert = start_blocked_statement(tenant, tenant.connect(), "INSERT posts VALUES (2, 2, 2)")
    reader.commit()
    assert read.exception().args[0] == DEADLOCK
    other.commit()
    swap.result()
    insert.result()
    assert tenant.execute("SELECT id FROM posts") == [(2,)]


def test_create_select_does_not_deadlock_with_a_swap(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE revised LIKE posts", "CREATE TABLE topics (id INT)")
    holder = open_session(tenant, "LOCK TABLES topics WRITE")
    statements = [
        start_blocked_statement(tenant, tenant.connect(), statement) for statement in (
            "CREATE TABLE report SELECT posts.id FROM revised, topics, posts",
            "RENAME TABLE posts TO retired, revised TO posts, retired TO revised",
        )
    ]
    query_rows(holder, "UNLOCK TABLES")
    assert [statement.exception() for statement in statements] == [None, None]


def keeps_snapshot(tenant: Tenant, clauses: str, prefix: str = "") -> bool:
    read = "SELECT topic FROM posts"
    with open_session(tenant, "BEGIN", f"{prefix} {read} {clauses}") as connection:
        tenant.execute("UPDATE posts SET topic = topic + 1")
        return query_rows(connection, read) != tenant.execute(read)


def test_select_keeps_the_snapshot_only_if_it_searches_a_table(tenant: Tenant) -> None:
    expected = {
        "WHERE 1 = 0": False, "WHERE id = NULL": False, "WHERE id BETWEEN 5 AND 3": False,
        "LIMIT 0": False, "WHERE id = 9": True, "WHERE id > 9": True,
        "WHERE id = 1 AND id = 2": False, "WHERE topic = 1 AND topic IN (2, 3)": False,
        "WHERE id = 1 AND id < 2": True, "WHERE id IS NULL": False, "HAVING 0": False,
        "WHERE id IN (SELECT id FROM posts WHERE 0)": False, "WHERE id = @unset": True,
        "WHERE id = @unset + 1": True, "WHERE id > @unset": False,
    }
    assert {clauses: keeps_snapshot(tenant, clauses) for clauses in expected} == expected


def test_unevaluated_block_takes_the_snapshot_if_mariadb_reads_it(tenant: Tenant) -> None:
    tenant.execute("ALTER TABLE posts ADD title VARCHAR(20), ADD KEY (title)")
    lookup = "SELECT topic FROM posts WHERE id = 1"
    expected = {
        f"WHERE IF(1, 0, ({lookup}))": True,
        f"WHERE 0 AND EXISTS ({lookup})": True,
        f"WHERE IF(1, 0, ({lookup} AND 0))": False,
        "WHERE IF(1, 0, (SELECT MAX(id) FROM posts))": True,
        "WHERE 0 AND (SELECT id FROM posts WHERE topic = 1)": False,
        "WHERE id IN (SELECT 1 FROM DUAL WHERE 0)": True,
        "JOIN (SELECT NULL AS x) AS d ON id = x": True,
        "RIGHT JOIN (SELECT 1 AS x) AS d ON 0": True,
        "WHERE 0 UNION SELECT topic FROM posts LIMIT 0": True,
        "WHERE 0 UNION SELECT topic FROM posts WHERE 0 LIMIT 0": False,
        "WHERE title LIKE NULL": True,
    }
    assert {clauses: keeps_snapshot(tenant, clauses) for clauses in expected} == expected
    assert keeps_snapshot(tenant, "WHERE id = 1", prefix="EXPLAIN")
    assert not keeps_snapshot(tenant, "WHERE topic = 1", prefix="EXPLAIN")
