"""Which rows a statement locks, and when."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.lock_waits import BLOCKED_SECONDS, open_session, start_blocked_statement
from harness.sql import get_error_number, query_rows
from harness.tenant import Tenant


def test_many_fulltext_words_do_not_block_other_inserts(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE posts (id INT PRIMARY KEY, body MEDIUMTEXT, FULLTEXT (body))")
    words = " ".join(f"word{index}" for index in range(51_000))
    with open_session(tenant, "BEGIN", f"INSERT INTO posts VALUES (2, '{words}')"):
        tenant.execute("SET innodb_lock_wait_timeout = 1", "INSERT INTO posts VALUES (3, 'other')")


@pytest.mark.parametrize(
    "statement", ["START TRANSACTION READ ONLY", "SET SESSION TRANSACTION READ ONLY"])
def test_read_only_transaction_refuses_exclusive_locks(tenant: Tenant, statement: str) -> None:
    lock = "SELECT id FROM posts FOR UPDATE"
    tenant.execute("CREATE TABLE posts (id INT PRIMARY KEY)")
    reader = open_session(tenant, "CREATE TEMPORARY TABLE drafts (id INT)", statement)
    assert get_error_number(reader, lock) == 1792
    tenant.execute(lock, lock)
    assert get_error_number(reader, lock) == 1792
    query_rows(reader, "SELECT id FROM posts LOCK IN SHARE MODE")
    query_rows(reader, "SELECT id FROM drafts FOR UPDATE")


@pytest.mark.parametrize("condition, expected_count", [("NOT EXISTS", 1), ("EXISTS", 0)])
def test_subquery_runs_after_its_row_is_locked(
    tenant: Tenant, condition: str, expected_count: int
) -> None:
    tenant.execute(
        "CREATE TABLE parent (id INT PRIMARY KEY, category INT, amount INT, KEY (category))",
        "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT,"
        " FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE)",
        "INSERT INTO parent VALUES (5, 3, 0)",
    )
    holder = open_session(tenant, "BEGIN", "UPDATE parent SET amount = 1 WHERE id = 5")
    deletion = start_blocked_statement(
        tenant, open_session(tenant, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        f"DELETE FROM parent WHERE category = 3 AND {condition}"
        " (SELECT 1 FROM child WHERE child.parent_id = parent.id)")
    query_rows(holder, "INSERT INTO child VALUES (4, 5)")
    holder.commit()
    deletion.result()
    assert len(tenant.execute("SELECT * FROM child")) == expected_count


@pytest.mark.parametrize("has_polled", [True, False])
def test_skip_locked_finds_the_row_beyond_many_locks(tenant: Tenant, has_polled: bool) -> None:
    poll = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    tenant.execute(
        "CREATE TABLE jobs (id INT PRIMARY KEY)",
        "INSERT INTO jobs VALUES " + ", ".join(f"({index})" for index in range(51_001)),
        *[poll] * has_polled,
    )
    with open_session(tenant, "BEGIN", "DELETE FROM jobs ORDER BY id LIMIT 51000"):
        assert tenant.execute(poll) == [(51_000,)]


@pytest.mark.parametrize("statements, expected_error", [
    (["START TRANSACTION READ ONLY"], None),
    (["SET TRANSACTION READ ONLY"], None),
    (["SET SESSION TRANSACTION READ ONLY"], 1792),
    (["SET SESSION TRANSACTION READ ONLY", "START TRANSACTION READ WRITE"], 1792),
])
def test_write_table_lock_needs_a_writable_session(
    tenant: Tenant, statements: list[str], expected_error: int | None
) -> None:
    """LOCK TABLES first commits, which ends the access mode of one transaction."""
    tenant.execute("CREATE TABLE posts (id INT PRIMARY KEY)")
    with open_session(tenant, *statements) as connection:
        assert get_error_number(connection, "LOCK TABLES posts WRITE") == expected_error


def test_sorted_update_waits_for_a_moved_row(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE posts (id INT PRIMARY KEY, amount INT)", "INSERT INTO posts VALUES (2, 1)")
    holder = open_session(tenant, "BEGIN", "UPDATE posts SET id = 1 WHERE id = 2")
    update = start_blocked_statement(
        tenant, open_session(tenant, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        "UPDATE posts SET amount = 0 WHERE amount > 0 ORDER BY id")
    holder.commit()
    update.result()
    assert tenant.execute("SELECT * FROM posts") == [(1, 0)]


@pytest.mark.parametrize("statement, expected_ids", [
    ("DELETE a FROM a LEFT JOIN b ON b.code = a.code WHERE b.id IS NULL", [1, 2, 3, 4]),
    ("DELETE FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.code = a.code)", [1, 2, 3, 4]),
    ("DELETE FROM a WHERE code IN (SELECT code FROM b WHERE code <> 2)", [2, 5]),
    ("UPDATE a JOIN b USING (code) SET a.id = a.id + 10", [5, 11, 12, 13, 14]),
])
def test_locking_hash_join_finds_all_matches(
    tenant: Tenant, statement: str, expected_ids: list[int]
) -> None:
    assert tenant.execute(
        "CREATE TABLE a (id INT PRIMARY KEY, code INT)", "CREATE TABLE b LIKE a",
        "INSERT INTO a VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)",
        "INSERT INTO b SELECT * FROM a WHERE id < 5",
        "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", statement,
        "SELECT id FROM a ORDER BY id",
    ) == [(row_id,) for row_id in expected_ids]


def test_cascade_does_not_miss_a_child_that_moves_in_its_index(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE lists (id INT PRIMARY KEY)",
        "CREATE TABLE items (id INT PRIMARY KEY, list_id INT, position INT,"
        " KEY (list_id, position), FOREIGN KEY (list_id) REFERENCES lists (id) ON DELETE CASCADE)",
        "INSERT INTO lists VALUES (1)", "INSERT INTO items VALUES (1, 1, 1), (2, 1, 2), (3, 1, 3)",
    )
    holder = open_session(tenant, "BEGIN", "UPDATE items SET position = 5 WHERE id = 2")
    deletion = start_blocked_statement(
        tenant, open_session(tenant, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        "DELETE FROM lists")
    assert get_error_number(holder, "UPDATE items SET position = 0 WHERE id = 3") in (None, 1213)
    holder.commit()
    deletion.exception()
    assert tenant.execute("SELECT id FROM items WHERE list_id NOT IN (SELECT id FROM lists)") == []


def test_table_scan_locks_its_row_before_the_subquery(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE seats (id INT PRIMARY KEY, code INT)", "CREATE TABLE bookings (seat_id INT)",
        "INSERT INTO seats VALUES (1, 1)", "INSERT INTO bookings VALUES (2)",
    )
    holder = open_session(tenant, "BEGIN", "DELETE FROM bookings")
    booking = start_blocked_statement(
        tenant, open_session(tenant, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        "SELECT id FROM seats WHERE code = 1 AND"
        " (SELECT COUNT(*) FROM bookings WHERE seat_id = seats.id FOR UPDATE) = 0 FOR UPDATE")
    error = get_error_number(open_session(tenant), "SELECT * FROM seats FOR UPDATE NOWAIT")
    holder.commit()
    assert (error, booking.result()) == (1205, [(1,)])


@pytest.mark.parametrize("statement", [
    "DELETE FROM carts WHERE id = 2 AND NOT EXISTS (SELECT 1 FROM items WHERE cart_id = 2)",
    "UPDATE carts SET id = 3 WHERE id = 2 AND NOT EXISTS (SELECT 1 FROM items WHERE cart_id = 2)",
    "DELETE FROM carts WHERE id NOT IN (SELECT cart_id FROM items)",
    "DELETE FROM carts WHERE NOT EXISTS (SELECT 1 FROM items WHERE cart_id = carts.id)",
    "DELETE carts FROM carts LEFT JOIN items ON cart_id = id WHERE cart_id IS NULL",
])
def test_write_does_not_miss_an_insert_of_its_rows_previous_holder(
    tenant: Tenant, statement: str
) -> None:
    tenant.execute(
        "CREATE TABLE carts (id INT PRIMARY KEY)", "CREATE TABLE items (cart_id INT)",
        "INSERT INTO carts VALUES (1), (2)", "INSERT INTO items VALUES (1)",
    )
    holder = open_session(tenant, "BEGIN", "SELECT * FROM carts WHERE id = 2 FOR UPDATE")
    write = start_blocked_statement(
        tenant, open_session(tenant, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        statement)
    error = get_error_number(holder, "INSERT INTO items VALUES (2)")
    assert error is None or (error == 1213 and "id = 2" not in statement)
    holder.commit()
    write.result()
    assert tenant.execute("SELECT * FROM carts") == tenant.execute("SELECT * FROM items")


def test_delete_does_not_miss_an_update_of_its_rows_previous_holder(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE carts (id INT PRIMARY KEY)", "INSERT INTO carts VALUES (1), (2)",
        "CREATE TABLE items (id INT PRIMARY KEY, cart_id INT, is_active INT)",
        "INSERT INTO items VALUES (1, 1, 1), (2, 2, 0)",
    )
    active_carts = "SELECT cart_id FROM items WHERE is_active = 1"
    holder = open_session(tenant, "BEGIN", "SELECT * FROM carts WHERE id = 2 FOR UPDATE")
    deletion = start_blocked_statement(
        tenant, open_session(tenant, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        f"DELETE FROM carts WHERE id NOT IN ({active_carts})")
    assert get_error_number(holder, "UPDATE items SET is_active = 1 WHERE id = 2") in (None, 1213)
    holder.commit()
    deletion.result()
    assert tenant.execute("SELECT * FROM carts") == tenant.execute(active_carts)


@pytest.mark.parametrize("condition, locked_id", [("", 1), ("id > 0 AND", 2)])
def test_false_subquery_ends_a_write(tenant: Tenant, condition: str, locked_id: int) -> None:
    tenant.execute("CREATE TABLE carts (id INT PRIMARY KEY)", "INSERT INTO carts VALUES (1), (2)")
    with open_session(tenant, "BEGIN", f"SELECT * FROM carts WHERE id = {locked_id} FOR UPDATE"):
        assert tenant.execute(
            "SET innodb_lock_wait_timeout = 0", "CREATE TABLE items (id INT PRIMARY KEY)",
            f"DELETE FROM carts WHERE {condition} EXISTS (SELECT 1 FROM items WHERE id = 9)"
            " ORDER BY -id", "SELECT COUNT(*) FROM carts") == [(2,)]


def test_sorted_update_with_a_limit_waits_for_an_uncommitted_row(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE jobs (id INT PRIMARY KEY, priority INT, state INT)",
        "INSERT INTO jobs VALUES (1, 5, 0)",
    )
    holder = open_session(tenant, "BEGIN", "INSERT INTO jobs VALUES (2, 1, 0)")
    update = start_blocked_statement(
        tenant, open_session(tenant, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED"),
        "UPDATE jobs SET state = 1 WHERE state = 0 ORDER BY priority LIMIT 1")
    holder.commit()
    update.result()
    assert tenant.execute("SELECT id FROM jobs WHERE state = 1") == [(2,)]


@pytest.mark.parametrize("table_order", [["posts", "comments"], ["comments", "posts"]])
def test_rename_of_a_parent_gives_way_to_a_transaction(account, table_order: list[str]) -> None:
    account.execute(
        "CREATE DATABASE blog", "USE blog", "CREATE TABLE posts (id INT PRIMARY KEY)",
        "CREATE TABLE comments (id INT, FOREIGN KEY (id) REFERENCES posts (id))",
    )
    with ThreadPoolExecutor(1) as executor, account.connect("blog") as connection:
        connection.begin()
        query_rows(connection, f"DELETE FROM {table_order[0]}")
        rename = executor.submit(account.execute, "RENAME TABLE blog.posts TO blog.articles")
        assert not wait([rename], timeout=BLOCKED_SECONDS).done
        assert get_error_number(connection, f"DELETE FROM {table_order[1]}") is None
        connection.commit()
        rename.result()


@pytest.mark.parametrize("condition", ["name = BINARY 'n7'", "BINARY 'n7' = name AND hits = 0"])
def test_binary_equality_locks_only_its_index_range(tenant: Tenant, condition: str) -> None:
    tenant.execute(
        "CREATE TABLE pages (id INT PRIMARY KEY, name VARCHAR(9), hits INT DEFAULT 0, KEY (name))",
        "INSERT INTO pages (id, name) VALUES (-1, 'N7'), "
        + ", ".join(f"({index}, 'n{index}')" for index in range(500)))
    with open_session(tenant, "BEGIN", f"UPDATE pages SET hits = 1 WHERE {condition}") as writer:
        tenant.execute("SET innodb_lock_wait_timeout = 1", "DELETE FROM pages WHERE id = 300")
        assert query_rows(writer, "SELECT id FROM pages WHERE hits = 1") == [(7,)]
