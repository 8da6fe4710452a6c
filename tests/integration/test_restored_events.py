"""A restore to an earlier point repeats no run of an event."""

import pytest

from harness import Account, query_rows, wait_until
from harness.archive import create_shop, insert_row, read_ids, restore_all, wait_until_archived

SCHEDULES = {"daily": "EVERY 1 DAY STARTS NOW() + INTERVAL 1 SECOND",
             "once": "AT NOW() + INTERVAL 1 SECOND",
             "preserved": "AT NOW() + INTERVAL 1 SECOND ON COMPLETION PRESERVE"}


def read_rows(account, statement):
    with account.connect() as connection:
        return query_rows(connection, statement)


def wait_for_due_events(account):
    """Waits until an event that is due after all overdue ones has run twice."""
    account.execute("CREATE DATABASE probe", "CREATE TABLE probe.t (id INT)",
                    "CREATE EVENT probe.e ON SCHEDULE EVERY 1 SECOND DO INSERT INTO t VALUES (1)")
    wait_until(lambda: len(read_rows(account, "SELECT * FROM probe.t")) >= 2)
    account.execute("DROP DATABASE probe")


@pytest.mark.parametrize("schedule, statuses", [
    ("daily", [("ENABLED",)]), ("once", []), ("preserved", [("DISABLED",)])])
def test_restore_does_not_repeat_a_run(make_cluster, schedule, statuses):
    cluster = make_cluster(server_count=1, settings={"archive.upload_interval": "100ms"})
    account = create_shop(cluster, "acme")
    insert_row(account, 1)
    account.execute(f"CREATE EVENT shop.e ON SCHEDULE {SCHEDULES[schedule]} DO DELETE FROM t")
    wait_until(lambda: read_ids(cluster, "acme") == [])
    commits = account.read_change_log("shop")
    target = next(commit for commit in commits if "CREATE" in (commit.get("ddl") or "")
                  and "EVENT" in commit["ddl"])
    wait_until_archived(cluster)
    new_cluster = make_cluster(server_count=1)

    restore_all(new_cluster, f"file://{cluster.directory}/archive", "--to-time", target["time"])
    cluster.run("restore", "earlier", "--from-account", "acme", "--to-time", target["time"])
    cluster.run("restore", "acme", "--in-place", "--to-time", target["time"])

    for restored in [account, Account(cluster, "earlier", account.password),
                     Account(new_cluster, "acme", account.password)]:
        wait_for_due_events(restored)
        assert read_ids(restored.cluster, restored.name) == [1]
        assert read_rows(restored, "SELECT status FROM information_schema.events") == statuses
        restored.verify()


@pytest.mark.parametrize("scope", [(), ("--database", "shop", "--table", "t")],
                         ids=["account", "table"])
def test_in_place_restore_ends_a_run_and_keeps_the_schedule(cluster, scope):
    account = cluster.create_account()
    account.execute(
        "CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id INT)", "CREATE TABLE ticks LIKE t",
        "CREATE EVENT tick ON SCHEDULE EVERY 1 SECOND DO INSERT INTO ticks VALUES (1)")
    with account.connect() as connection:
        query_rows(connection, "DO GET_LOCK('gate', 0)")
        query_rows(connection, """
            CREATE EVENT shop.cleanup ON SCHEDULE EVERY 1 DAY DO BEGIN
              DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
              INSERT INTO t VALUES (1);
              DO GET_LOCK('gate', 600);
              DELETE FROM t;
            END""")
        wait_until(lambda: read_ids(cluster, account.name) == [1])
        sequence = account.read_change_log("shop")[-1]["sequence"]
        cluster.run("restore", account.name, "--in-place", "--to-sequence", sequence, *scope)

    tick_count = len(read_rows(account, "SELECT * FROM shop.ticks"))
    wait_until(lambda: len(read_rows(account, "SELECT * FROM shop.ticks")) >= tick_count + 2)
    account.execute("DROP EVENT shop.tick", "DROP EVENT shop.cleanup")
    assert read_ids(cluster, account.name) == [1]


def test_restore_of_the_latest_state_continues_a_run(make_cluster):
    cluster = make_cluster(server_count=1)
    account = create_shop(cluster, "acme")
    # The run stores a large value apart from its other state.
    account.execute("""
        CREATE EVENT shop.e ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO BEGIN
            DECLARE large_value TEXT DEFAULT REPEAT('x', 5000);
            INSERT INTO t (id) VALUES (1);
            WHILE NOT EXISTS (SELECT * FROM t WHERE id = 2) DO DO SLEEP(0.05); END WHILE;
            INSERT INTO t (id) VALUES (LENGTH(large_value));
        END""")
    wait_until(lambda: read_ids(cluster, "acme") == [1], "the run has committed")
    cluster.run("restore", "copy", "--from-account", "acme")
    insert_row(Account(cluster, "copy", account.password), 2)
    wait_until(lambda: read_ids(cluster, "copy") == [1, 2, 5000], "the run has ended")
