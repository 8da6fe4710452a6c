"""Events and their account's limits."""

import time

import pytest

from harness import query_rows, wait_until
from harness.shop import create_shop

RUN_QUERY = "SELECT id FROM information_schema.processlist WHERE info LIKE 'BEGIN%'"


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


def test_starts_of_events_do_not_fill_the_queue_of_the_commit_rate(make_cluster):
    """16 waiting starts would precede the insert, each with two commits."""
    shop = create_shop(make_cluster(server_count=1))
    shop.execute(*(f"CREATE EVENT shop.e{index} ON SCHEDULE EVERY 1 SECOND DO DO 0"
                   for index in range(40)))
    shop.cluster.run("account", "limits", shop.name, "--commit-rate", 1)
    time.sleep(2)
    first_sequence = shop.get_status()["sequence"]
    shop.execute("INSERT INTO shop.orders VALUES ()")
    assert shop.get_status()["sequence"] - first_sequence < 24


def test_event_waits_while_the_commit_rate_is_zero(cluster):
    shop = create_shop(cluster)
    shop.execute("CREATE EVENT shop.e ON SCHEDULE AT NOW() + INTERVAL 2 SECOND"
                 " DO INSERT INTO orders VALUES ()")
    cluster.run("account", "limits", shop.name, "--commit-rate", 0)
    time.sleep(3)
    cluster.run("account", "limits", shop.name, "--commit-rate", 100)
    wait_until(lambda: shop.execute("SELECT * FROM shop.orders"), "the event has run")


def test_runs_do_not_count_as_connections(cluster):
    shop = create_shop(cluster)
    shop.execute(*(f"CREATE EVENT shop.e{index} ON SCHEDULE AT NOW() DO BEGIN DO SLEEP(600); END"
                   for index in range(8)))
    wait_until(lambda: len(shop.execute(RUN_QUERY)) == 8, "all runs have started")
    cluster.run("account", "limits", shop.name, "--connections", 8)
    assert shop.execute("SELECT 1") == [(1,)]


@pytest.mark.parametrize("body", [
    f"INSERT INTO orders (note) VALUES (LEFT('{'x' * 2000}', 1))",
    "BEGIN DECLARE inner_rows CURSOR FOR SELECT REPEAT(UUID(), 50); OPEN inner_rows;"
    " START TRANSACTION; INSERT INTO orders VALUES (); COMMIT; END",
], ids=["long_text", "own_cursor"])
def test_event_logs_its_cursor_once(cluster, body):
    """The cursor has 40 KB, and the run commits 40 times."""
    shop = create_shop(cluster)
    shop.execute(
        f"CREATE PROCEDURE add_order() {body}",
        "CREATE EVENT e ON SCHEDULE AT NOW() DO BEGIN"
        " DECLARE padded CURSOR FOR SELECT REPEAT('x', 2000) FROM stock; OPEN padded;"
        " FOR i IN 1..20 DO CALL add_order(); INSERT INTO orders VALUES (); END FOR; END",
        database="shop")
    wait_until(lambda: shop.execute("SELECT COUNT(*) FROM shop.orders") == [(40,)], "the run ends")
    assert sum(database["log_bytes"] for database in shop.get_status()["databases"]) < 1_000_000


def test_revoked_event_privilege_stops_the_runs(cluster):
    shop = create_shop(cluster)
    definer = f"{shop.name}_old"

    def wait_for_ticks():
        shop.execute("DELETE FROM shop.runs")
        wait_until(lambda: len(shop.execute("SELECT * FROM shop.runs WHERE name = 'tick'")) >= 3)
        return shop.execute("SELECT DISTINCT name FROM shop.runs ORDER BY name")

    shop.execute(
        "CREATE TABLE shop.runs (name TEXT)",
        f"GRANT ALL ON shop.* TO {definer} IDENTIFIED BY 'password'",
        f"REVOKE EVENT ON shop.* FROM {definer}",
        f"CREATE DEFINER = {definer} EVENT shop.e ON SCHEDULE EVERY 1 SECOND "
        "DO INSERT runs VALUES ('e')",
        "CREATE EVENT shop.tick ON SCHEDULE EVERY 1 SECOND DO INSERT runs VALUES ('tick')")
    assert wait_for_ticks() == [("tick",)]
    shop.execute(f"GRANT EVENT ON shop.* TO {definer}")
    wait_until(lambda: shop.execute("SELECT * FROM shop.runs WHERE name = 'e'"))
