"""An in-place restore leaves no counter below a value that the table has used."""

import pytest


def restore_in_place(account, sequence):
    account.cluster.run("restore", account.name, "--in-place", "--to-sequence", sequence)


def test_counters_raised_by_a_rollback_are_stored_with_restored_rows(make_cluster):
    cluster = make_cluster(server_count=1)
    account = cluster.create_account()
    schema = ["CREATE DATABASE shop", "CREATE TABLE shop.events (n INT)"]
    account.execute(*schema, "INSERT INTO shop.events VALUES (1), (2)")
    sequence = account.get_status()["sequence"]
    account.execute("DROP DATABASE shop", *schema,
                    "BEGIN", "INSERT INTO shop.events VALUES (7), (8), (9)", "ROLLBACK")
    restore_in_place(account, sequence)
    cluster.servers[0].restart()
    account.execute("INSERT INTO shop.events VALUES (3)")
    assert account.execute("SELECT n FROM shop.events ORDER BY n") == [(1,), (2,), (3,)]
    account.verify()


@pytest.mark.parametrize("changes", [
    ["ALTER TABLE a MODIFY n TEXT", "RENAME TABLE a TO b"],
    ["RENAME TABLE a TO b", "ALTER TABLE b MODIFY n TEXT", "ALTER TABLE b MODIFY n INT"],
    ["ALTER TABLE a MODIFY n TEXT, RENAME TO b"],
])
def test_auto_increment_follows_a_copied_table(account, changes):
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.a (id SERIAL, n INT)",
                    "INSERT INTO shop.a VALUES ()")
    sequence = account.get_status()["sequence"]
    account.execute(*changes, "INSERT INTO b VALUES (5000, 1)", "DROP TABLE b", database="shop")
    restore_in_place(account, sequence)
    assert account.execute("INSERT INTO shop.a VALUES ()", "SELECT LAST_INSERT_ID()")[0][0] > 5000


@pytest.mark.parametrize("changes, table", [
    (["DROP TABLE a", "RESTORE"], "shop.a"),
    (["DROP DATABASE shop", "RESTORE"], "shop.a"),
    (["RENAME TABLE a TO archive.b"], "archive.b"),
    (["CREATE TABLE archive.b LIKE a", "RENAME TABLE a TO c, archive.b TO a, c TO archive.b"],
     "archive.b"),
    (["RENAME TABLE a TO archive.a, other TO archive.other"], "archive.a"),
    (["RENAME TABLE other TO archive.c, a TO archive.b", "TRUNCATE archive.b"], "archive.b"),
])
def test_auto_increment_follows_a_table_through_restores_and_databases(account, changes, table):
    account.execute("CREATE DATABASE archive", "CREATE DATABASE shop", "USE shop",
                    "CREATE TABLE a (id SERIAL)", "CREATE TABLE other (other_id SERIAL)")
    sequence = account.get_status()["sequence"]
    for change in changes:
        if change == "RESTORE":
            restore_in_place(account, sequence)
        else:
            account.execute(change, database="shop")
    account.execute(f"INSERT INTO {table} VALUES (5000)", "DROP DATABASE shop")
    restore_in_place(account, sequence)
    assert account.execute("INSERT INTO shop.a VALUES () RETURNING id")[0][0] > 5000
    assert account.execute("INSERT INTO shop.other VALUES () RETURNING other_id") == [(1,)]


@pytest.mark.parametrize("is_reserved_before_target", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("removal", ["DROP TABLE a", "DROP DATABASE shop", "RENAME TABLE a TO b"])
def test_id_of_a_rolled_back_insert_is_not_reissued(make_cluster, removal, restarts,
                                                    is_reserved_before_target):
    cluster = make_cluster(server_count=1)
    account = cluster.create_account()
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.a (id SERIAL)")
    sequence = account.get_status()["sequence"]
    account.execute("BEGIN", "INSERT INTO shop.a VALUES (), (), ()", "ROLLBACK")
    if is_reserved_before_target:
        sequence = account.get_status()["sequence"]
    account.execute(removal, database="shop")
    if restarts:
        cluster.servers[0].restart()  # An orderly stop removes a dropped table's reservation.
    restore_in_place(account, sequence)
    assert account.execute("INSERT INTO shop.a VALUES () RETURNING id")[0][0] > 3


@pytest.mark.parametrize("removal", ["DROP TABLE shop.b", "DROP DATABASE shop"])
def test_auto_increment_follows_a_dropped_table_through_a_restore_under_an_earlier_name(
        account, removal):
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.a (id SERIAL)")
    sequence_with_a = account.get_status()["sequence"]
    account.execute("RENAME TABLE shop.a TO shop.b")
    sequence_with_b = account.get_status()["sequence"]
    account.execute(removal)
    restore_in_place(account, sequence_with_a)
    account.execute("INSERT INTO shop.a VALUES (5000)", "DROP TABLE shop.a")
    restore_in_place(account, sequence_with_b)
    assert account.execute("INSERT INTO shop.b VALUES () RETURNING id")[0][0] > 5000
