"""restore --in-place."""

import random
import threading
import time
from datetime import datetime, timezone
from pathlib import Path
from typing import Any, Callable

import pymysql
import pytest

from harness import Account, Cluster, query_rows, query_value, wait_until
from harness.background import run_in_background
from harness.sql import get_error_number

MakeCluster = Callable[..., Cluster]
DEADLOCK = 1213
MISSING_PARENT_ROW = 1452


def create_shop(account: Account) -> Account:
    account.execute(
        "CREATE DATABASE shop", "CREATE DATABASE blog", "USE shop",
        "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT, amount INT,"
        " UNIQUE KEY by_amount (amount), FULLTEXT (note))",
        "CREATE TABLE items (order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id)"
        " ON DELETE CASCADE)",
        "CREATE VIEW item_count AS SELECT COUNT(*) FROM items",
        "CREATE TABLE blog.posts (title LONGTEXT)",
        "INSERT INTO orders (note, amount) VALUES ('first', 10), ('second', 20)",
        "INSERT INTO items VALUES (1), (2), (2)", "INSERT INTO blog.posts VALUES ('hello')",
    )
    return account


@pytest.fixture
def shop(account: Account) -> Account:
    return create_shop(account)


@pytest.fixture
def old_shop(make_cluster: MakeCluster) -> Account:
    """An account whose first commits are no longer retained, also not by an archive."""
    cluster = make_cluster(server_count=1, settings={
        "change_log.segment_size": "4KiB", "storage.checkpoint_interval": "100ms",
        "archive.url": "",
    })
    shop = create_shop(cluster.create_account())
    discard_history(shop)
    return shop


def discard_history(shop: Account) -> None:
    position = shop.get_status()["databases"][0]["position"]

    def try_discard() -> bool:
        shop.execute("INSERT INTO blog.posts VALUES (REPEAT('x', 5000))",
                     "DELETE FROM blog.posts WHERE title LIKE 'x%'")
        shop.cluster.run("log", "discard", shop.name, "--accept-history-loss")
        return shop.get_status()["databases"][0]["oldest_position"] > position + 1

    wait_until(try_discard)


def dump_account(account: Account) -> dict[Any, Any]:
    """Returns all definitions, without AUTO_INCREMENT counters, and all rows."""
    dump = {}
    with account.connect() as connection:
        for (database,) in query_rows(connection, "SHOW DATABASES"):
            if database == "information_schema":
                continue
            dump[database] = query_rows(connection, f"SHOW CREATE DATABASE {database}")
            for (table,) in query_rows(connection, f"SHOW TABLES FROM {database}"):
                name = f"{database}.{table}"
                words = query_rows(connection, f"SHOW CREATE TABLE {name}")[0][1].split()
                dump[name] = (
                    [word for word in words if not word.startswith("AUTO_INCREMENT=")],
                    sorted(query_rows(connection, f"SELECT * FROM {name}"), key=repr),
                )
    return dump


def get_sequence(account: Account) -> int:
    return account.get_status()["sequence"]


def restore_account(account: Account, *arguments: object) -> int:
    """Returns the sequence that undoes the restore."""
    result = account.cluster.run_json("restore", account.name, "--in-place", *arguments)
    return result["undo_sequence"]


def get_restore_error(account: Account, *arguments: object) -> str:
    before = dump_account(account)
    result = account.cluster.run("restore", account.name, "--in-place", *arguments, check=False)
    assert result.returncode == 1 and dump_account(account) == before
    return result.stderr


def check_history(account: Account) -> None:
    account.verify()
    for database in account.get_status()["databases"]:
        positions = [commit["position"] for commit in account.read_change_log(database["name"])]
        assert positions == list(range(database["oldest_position"], database["position"] + 1))


def test_mistaken_delete_is_undone_under_an_open_connection(shop: Account) -> None:
    expected, target_time = dump_account(shop), datetime.now(timezone.utc)
    with shop.connect("shop", "s1") as connection:
        query_rows(connection, "INSERT INTO orders (note, amount) VALUES ('third', 30)")
        query_rows(connection, "DELETE FROM orders WHERE id = 2")
        shop.cluster.run("account", "password", shop.name, "--password", "newer")
        shop = Account(shop.cluster, shop.name, "newer")
        restore_account(shop, "--to-time", target_time.strftime("%F %T.%f UTC"))
        assert dump_account(shop) == expected
        commit = shop.read_change_log("shop")[-1]
        assert commit["ddl"].startswith("RESTORE TO SEQUENCE") and commit["databases"] == ["shop"]
        assert sorted((change["table"], change["op"]) for change in commit["changes"]) == [
            ("items", "insert"), ("items", "insert"), ("orders", "delete"), ("orders", "insert")
        ]
        search = "SELECT id FROM orders WHERE MATCH (note) AGAINST ('second third')"
        assert list(query_rows(connection, search)) == [(2,)]
        query_rows(connection, "INSERT INTO orders (amount) VALUES (30)")
        assert query_value(connection, "SELECT LAST_INSERT_ID()") == 4
    check_history(shop)


def test_every_schema_is_reachable_from_later_ones(shop: Account) -> None:
    states = [(get_sequence(shop), dump_account(shop))]
    for statement in [
        "ALTER TABLE orders ADD COLUMN state INT DEFAULT 7", "UPDATE orders SET state = id",
        "ALTER TABLE orders DROP KEY by_amount, MODIFY amount VARCHAR(9)", "TRUNCATE items",
        "CREATE OR REPLACE VIEW item_count AS SELECT 5", "RENAME TABLE orders TO purchases",
        "CREATE DATABASE extra", "RENAME TABLE blog.posts TO extra.posts",
        "CREATE TABLE extra.links (id INT, FOREIGN KEY (id) REFERENCES shop.purchases (id))",
        "DROP DATABASE blog", "CREATE DATABASE blog CHARACTER SET latin1",
        "DROP DATABASE extra", "DROP DATABASE shop",
    ]:
        shop.execute(statement, database="shop")
        states.append((get_sequence(shop), dump_account(shop)))
    for sequence, expected in [*random.Random(1).sample(states, len(states)), states[0]]:
        restore_account(shop, "--to-sequence", sequence)
        assert dump_account(shop) == expected
        shop.verify()
    shop.move_to("s2")
    with shop.connect("shop") as connection:
        assert get_error_number(connection, "INSERT INTO items VALUES (9)") == MISSING_PARENT_ROW
        query_rows(connection, "INSERT INTO items VALUES (1)")
        query_rows(connection, "DELETE FROM orders WHERE id = 2")
        assert query_value(connection, "SELECT * FROM item_count") == 2
    check_history(shop)


@pytest.mark.parametrize("statement", ["DROP TABLE items, orders", "DROP DATABASE shop"])
def test_values_of_a_dropped_table_are_not_issued_again(shop: Account, statement: str) -> None:
    sequence = get_sequence(shop)
    shop.execute("INSERT INTO orders (id) VALUES (50)", statement, database="shop")
    restore_account(shop, "--to-sequence", sequence)
    (row,) = shop.execute("INSERT INTO shop.orders () VALUES ()", "SELECT LAST_INSERT_ID()")
    assert row == (51,)


@pytest.mark.parametrize("row_count", [1, 50, 1200])
def test_restore_and_its_undo_need_only_recent_history(old_shop: Account, row_count: int) -> None:
    sequence, earlier = get_sequence(old_shop), dump_account(old_shop)
    rows = ", ".join(["(REPEAT('y', 10000))"] * row_count)
    old_shop.execute(
        "UPDATE orders SET amount = amount + 1", "DELETE FROM orders WHERE id = 1",
        "ALTER TABLE orders ADD COLUMN state INT DEFAULT 7", "CREATE DATABASE extra",
        "CREATE TABLE extra.files (body TEXT)", f"INSERT INTO extra.files VALUES {rows}",
        database="shop",
    )
    later = dump_account(old_shop)
    undo_sequence = restore_account(old_shop, "--to-sequence", sequence)
    assert dump_account(old_shop) == earlier
    assert len(old_shop.read_change_log("extra")[-1]["changes"]) == row_count
    restore_account(old_shop, "--to-sequence", undo_sequence)
    assert dump_account(old_shop) == later
    check_history(old_shop)


def test_snapshot_supplies_what_the_history_lacks(old_shop: Account, tmp_path: Path) -> None:
    path, at_snapshot = tmp_path / "snapshot", dump_account(old_shop)
    old_shop.cluster.run("snapshot", "create", old_shop.name, "--output", path)
    old_shop.execute("INSERT INTO shop.items VALUES (1)")
    sequence, expected = get_sequence(old_shop), dump_account(old_shop)
    for statement, name in [("TRUNCATE shop.items", "shop.items"), ("DROP DATABASE shop", "shop")]:
        old_shop.execute(statement)
        assert f"{name} has been dropped" in get_restore_error(old_shop, "--to-sequence", sequence)
    restore_account(old_shop, "--snapshot", path, "--to-sequence", sequence)
    assert dump_account(old_shop) == expected

    discard_history(old_shop)
    for arguments in ([], ["--snapshot", path]):
        assert "are available" in get_restore_error(old_shop, *arguments, "--to-sequence", sequence)
    restore_account(old_shop, "--snapshot", path)
    assert dump_account(old_shop) == at_snapshot
    check_history(old_shop)


def test_one_database_is_restored(shop: Account) -> None:
    sequence, earlier = get_sequence(shop), dump_account(shop)
    shop.execute("DROP DATABASE shop", "DELETE FROM blog.posts")
    later = dump_account(shop)
    undo_sequence = restore_account(shop, "--database", "shop", "--to-sequence", sequence)
    assert dump_account(shop) == earlier | later
    restore_account(shop, "--database", "shop", "--to-sequence", undo_sequence)
    assert dump_account(shop) == later


def test_refused_restore_changes_nothing(shop: Account, tmp_path: Path) -> None:
    other = create_shop(shop.cluster.create_account())
    shop.cluster.run("snapshot", "create", other.name, "--output", tmp_path / "other")
    shop.execute("CREATE TABLE blog.links (id INT, FOREIGN KEY (id) REFERENCES shop.orders (id))")
    linked = ["--to-sequence", get_sequence(shop)]
    assert "foreign key" in get_restore_error(shop, "--database", "shop", *linked)
    shop.execute("DROP TABLE blog.links")
    for arguments, message in [
        ([], "requires --to-sequence"), (["--to-sequence", 0], "are available"),
        (["--to-sequence", 999], "are available"), (["--to-time", "14:02"], "UTC offset"),
        (["--to-time", "2001-01-01 00:00Z"], "begins later"),
        (["--to-time", "2201-01-01 00:00Z"], "ends now"),
        (["--database", "shpo", *linked], "no such database"),
        (["--database", "blog", *linked], "foreign key"),
        (["--snapshot", tmp_path / "other"], "another account"),
    ]:
        assert message in get_restore_error(shop, *arguments)


def test_restore_is_atomic_among_concurrent_transactions(account: Account) -> None:
    account.execute("CREATE DATABASE bank", "USE bank", *(
        f"CREATE TABLE {name} AS SELECT 0 AS balance" for name in ("credit", "debit")
    ))
    sequence = get_sequence(account)

    def transfer_money(stop_event: threading.Event) -> None:
        with account.connect("bank") as connection:
            while not stop_event.is_set():
                try:
                    for statement in ["BEGIN", "UPDATE debit SET balance = balance - 1",
                                      "UPDATE credit SET balance = balance + 1", "COMMIT"]:
                        query_rows(connection, statement)
                except pymysql.MySQLError as error:
                    assert error.args[0] == DEADLOCK
                total = "SELECT credit.balance + debit.balance FROM credit, debit"
                assert query_value(connection, total) == 0

    with run_in_background(*[transfer_money] * 3):
        for _ in range(5):
            wait_until(lambda: account.execute("SELECT * FROM bank.credit WHERE balance > 5"))
            restore_account(account, "--to-sequence", sequence)
    log = account.read_change_log("bank")
    restores = [entry for entry in log if "RESTORE" in entry.get("ddl", "")]
    assert [[change["after"] for change in entry["changes"]] for entry in restores] == (
        [[{"balance": "0"}] * 2] * 5
    )
    check_history(account)


@pytest.mark.parametrize("copies", [1, 2])
def test_crash_leaves_the_old_state_or_the_new(make_cluster: MakeCluster, copies: int) -> None:
    cluster = make_cluster(server_count=copies, copies=copies)
    shop = create_shop(cluster.create_account())
    shop.execute("INSERT INTO blog.posts VALUES " + ", ".join(["(REPEAT('a', 10000))"] * 500))
    sequence, earlier = get_sequence(shop), dump_account(shop)
    shop.execute("UPDATE blog.posts SET title = UPPER(title)", "DELETE FROM shop.orders")
    later = dump_account(shop)
    start_time = time.monotonic()
    undo_sequence = restore_account(shop, "--to-sequence", sequence)
    duration = time.monotonic() - start_time
    for fraction in (0.5, 0.9, 1.3):
        restore_account(shop, "--to-sequence", undo_sequence)
        owner = cluster.get_server(shop.get_owner())
        command = cluster.spawn("restore", shop.name, "--in-place", "--to-sequence", sequence)
        time.sleep(duration * fraction)
        owner.kill()
        owner.start()
        allowed_states = [earlier] if command.wait() == 0 else [earlier, later]
        wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
        is_allowed = dump_account(shop) in allowed_states
        assert is_allowed
    shop.verify()
