"""Events that lose state between two of their requests."""

import pytest

from harness import query_rows, query_value, wait_until
from harness.shop import create_shop


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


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
