"""Events that lose state or escape a limit between two of their requests."""

import time

import pytest

from harness import query_rows, query_value, wait_until
from harness.shop import create_shop

RUN_QUERY = "SELECT id FROM information_schema.processlist WHERE info LIKE 'BEGIN%'"


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@mark_open_bug("event_delete_fails_at_storage_limit")
def test_event_deletes_at_the_storage_limit(cluster):
    shop = create_shop(cluster)
    with shop.connect("shop") as connection:
        query_rows(connection, "CREATE TABLE large SELECT REPEAT('x', 2000000) AS body")
        query_rows(connection, "DO GET_LOCK('start', 0)")
        query_rows(connection, "CREATE EVENT e ON SCHEDULE AT NOW() DO BEGIN"
                   " DO GET_LOCK('start', 600); DELETE FROM stock WHERE id = 1; END")
        wait_until(lambda: shop.execute(RUN_QUERY), "the run has started")
        cluster.run("account", "limits", shop.name, "--storage", "1MiB")
        query_rows(connection, "DELETE FROM stock WHERE id = 0")
    wait_until(lambda: not shop.execute(RUN_QUERY), "the run has ended")
    assert shop.execute("SELECT MIN(id) FROM shop.stock") == [(2,)]


@mark_open_bug("events_ignore_commit_rate")
def test_events_obey_the_commit_rate(make_cluster):
    """Without a limit, these events commit 100 times per second."""
    shop = create_shop(make_cluster(server_count=1))
    shop.execute(*(f"CREATE EVENT shop.e{index} ON SCHEDULE EVERY 1 SECOND DO DO 0"
                   for index in range(50)))
    shop.cluster.run("account", "limits", shop.name, "--commit-rate", 1)
    start_time = time.monotonic()
    first_sequence = shop.get_status()["sequence"]
    elapsed_seconds = 0
    while elapsed_seconds < 10:
        commit_count = shop.get_status()["sequence"] - first_sequence
        elapsed_seconds = time.monotonic() - start_time
        # 16 runs may have started before the limit, and each admitted run has two commits.
        assert commit_count <= 2 * (16 + 2 + elapsed_seconds)
        time.sleep(0.2)


@mark_open_bug("event_cursor_multiplies_change_log")
def test_event_logs_its_cursor_once(cluster):
    """The cursor has 40 KB, and the run commits 40 times."""
    shop = create_shop(cluster)
    shop.execute(
        "CREATE PROCEDURE add_order() INSERT INTO orders (note)"
        f" VALUES (LEFT('{'x' * 2000}', 1))",
        "CREATE EVENT e ON SCHEDULE AT NOW() DO BEGIN"
        " DECLARE padded CURSOR FOR SELECT REPEAT('x', 2000) FROM stock; OPEN padded;"
        " FOR i IN 1..20 DO CALL add_order(); INSERT INTO orders VALUES (); END FOR; END",
        database="shop")
    wait_until(lambda: shop.execute("SELECT COUNT(*) FROM shop.orders") == [(40,)], "the run ends")
    assert sum(database["log_bytes"] for database in shop.get_status()["databases"]) < 1_000_000


@pytest.mark.parametrize("source", ["DUAL", pytest.param(
    "pending", marks=mark_open_bug("move_abandons_event_that_reads_temporary_table"))])
def test_moved_event_continues_after_it_has_read_a_temporary_table(cluster, source):
    """Runs never overlap, so the second note shows whether the first run was finished."""
    shop = create_shop(cluster)
    with shop.connect("shop") as connection:
        query_rows(
            connection, "CREATE EVENT e ON SCHEDULE EVERY 1 SECOND DO BEGIN"
            " CREATE TEMPORARY TABLE pending (n INT); INSERT INTO pending VALUES (1);"
            f" INSERT INTO orders (note) SELECT 'start' FROM {source};"
            " WHILE EXISTS (SELECT * FROM stock) DO DO SLEEP(0.02); END WHILE;"
            " INSERT INTO orders (note) VALUES ('end'); END")
        wait_until(lambda: query_rows(connection, "SELECT * FROM orders"), "the run has committed")
        shop.move_to("s1")
        query_rows(connection, "DELETE FROM stock")
        wait_until(lambda: query_value(connection, "SELECT COUNT(*) FROM orders") >= 2)
        query_rows(connection, "DROP EVENT e")
        notes = query_rows(connection, "SELECT note FROM orders ORDER BY id LIMIT 2")
    assert notes == [("start",), ("end",)]
