"""Restores into a new account, and what that account keeps of the original."""

import pymysql
import pytest

from faults.admin import wait_until_healthy
from harness import Account, CommandError, query_rows, wait_until
from harness.archive import hide_archive
from harness.sql import open_connection


@pytest.fixture
def shop(make_cluster):
    cluster = make_cluster(server_count=1, settings={
        "change_log.retention_age": "1s", "change_log.min_age": "1s",
        "storage.checkpoint_interval": "100ms"})
    account = cluster.create_account("acme")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t AS SELECT 1 AS id")
    return account


def wait_until_history_expires(account):
    wait_until(lambda: account.get_status()["databases"][0]["oldest_position"] > 2)


def test_old_copy_takes_the_originals_place_with_its_logins(shop, tmp_path):
    cluster = shop.cluster
    shop.execute("GRANT ALL ON shop.* TO web IDENTIFIED BY 'secret'")
    wait_until_history_expires(shop)
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "backup")
    shop.execute("DROP USER web")
    cluster.run("restore", "copy", "--snapshot", tmp_path / "backup", "--no-replay")
    other = cluster.run_json("restore", "other", "--from-account", "copy")
    assert other["logins"] == [{"name": "web", "state": "name_in_use"}]
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--from-account", "copy")
    shop.execute("ALTER USER web IDENTIFIED BY 'secret'")
    with open_connection(cluster.base_port, "web", "secret") as connection:
        query_rows(connection, "INSERT INTO shop.t VALUES (2)")
    assert shop.execute("SELECT id FROM shop.t ORDER BY id") == [(1,), (2,)]
    shop.verify()
    cluster.run("account", "drop", "copy")
    copy = cluster.run_json("restore", "copy", "--from-account", "acme")
    assert copy["logins"] == other["logins"]


def test_restored_account_knows_its_snapshot_after_retention(shop, tmp_path):
    cluster, path = shop.cluster, tmp_path / "backup"
    cluster.run("snapshot", "create", "acme", "--output", path)
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--snapshot", path)
    cluster.run("account", "password", "acme", "--password", "replaced")
    wait_until_history_expires(shop)
    cluster.servers[0].restart()
    cluster.run("restore", "acme", "--in-place", "--snapshot", path)
    cluster.run("restore", "copy", "--snapshot", path, "--no-replay")
    assert Account(cluster, "copy", "replaced").execute("SELECT id FROM shop.t") == [(1,)]


def test_new_password_keeps_require_ssl(shop):
    shop.execute("ALTER USER acme REQUIRE SSL")
    shop.cluster.run("restore", "copy", "--from-account", "acme", "--password", "replaced")
    with pytest.raises(pymysql.OperationalError, match="1045"):
        Account(shop.cluster, "copy", "replaced").connect()


def test_snapshot_of_abandoned_history_is_not_continued(make_cluster, tmp_path):
    cluster = make_cluster(server_count=2)
    owner, standby = cluster.servers
    account = cluster.create_account("acme", owner.name)
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT)")
    wait_until_healthy(cluster.directory)
    standby.kill()
    account.execute(*["INSERT INTO shop.t VALUES (1)"] * 10)
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "backup")
    owner.kill()
    standby.start()
    with hide_archive(cluster):
        cluster.run("account", "recover", "acme", "--server", standby.name, "--accept-data-loss")
    ((time,),) = account.execute("INSERT INTO shop.t VALUES (2)", "SELECT UTC_TIMESTAMP(6)")
    for commit_count in [1, 14]:  # The account is first behind the snapshot, and then ahead.
        account.execute(*["INSERT INTO shop.t VALUES (3)"] * commit_count)
        with pytest.raises(CommandError, match="has abandoned"):
            cluster.run("verify", "acme", "--snapshot", tmp_path / "backup")
    for target in [["copy"], ["acme", "--in-place"]]:
        with pytest.raises(CommandError, match="has abandoned"):
            cluster.run("restore", *target, "--snapshot", tmp_path / "backup",
                        "--to-time", time.isoformat() + "Z")


@pytest.mark.parametrize("last_command, arguments, expected_rows", [
    (None, [], [(1,), (2,)]), (None, ["--no-replay"], [(1,)]),
    (("create", "acme", "--password", "other"), [], [(1,), (2,)]),
    (("drop", "renamed"), [], [(1,)])], ids=["live", "no_replay", "reused_name", "dropped"])
def test_snapshot_is_continued_by_its_renamed_account(make_cluster, tmp_path, last_command,
                                                      arguments, expected_rows):
    cluster = make_cluster(server_count=1)
    account = cluster.create_account("acme")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t AS SELECT 1 AS id")
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "snapshot")
    account.execute("INSERT shop.t VALUES (2)")
    for command in filter(None, [("password", "acme", "--password", "replacement"),
                                 ("drop", "acme"), ("undrop", "acme", "--as", "renamed"),
                                 last_command]):
        cluster.run("account", *command)
    cluster.run("restore", "copy", "--snapshot", tmp_path / "snapshot", *arguments)
    assert Account(cluster, "copy", "replacement").execute("SELECT * FROM shop.t") == expected_rows


def test_swap_keeps_the_last_password_of_the_original(make_cluster):
    cluster = make_cluster(server_count=1)
    cluster.create_account("acme")
    cluster.run("restore", "copy", "--from-account", "acme")
    cluster.run("account", "password", "acme", "--password", "replacement")
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--from-account", "copy")
    Account(cluster, "acme", "replacement").connect().close()


def test_swap_keeps_the_later_password_of_each_login(make_cluster):
    cluster = make_cluster(server_count=2)
    account = cluster.create_account("acme", "s0")
    logins = ["altered", "granted", "assigned", "unchanged"]
    account.execute(*(f"CREATE USER {login} IDENTIFIED BY 'initial'" for login in logins))
    cluster.run("restore", "copy", "--from-account", "acme")
    account.move_to("s1")
    account.execute("ALTER USER altered IDENTIFIED BY 'second'",
                    "GRANT USAGE ON *.* TO granted IDENTIFIED BY 'second'",
                    "SET PASSWORD FOR assigned = PASSWORD('second')", "CREATE USER added")
    cluster.run("account", "password", "acme", "--password", "second")
    cluster.run("account", "password", "copy", "--password", "third")
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--from-account", "copy")
    expected = dict.fromkeys(logins, "second") | {"unchanged": "initial", "acme": "third"}
    for login, password in expected.items():
        pymysql.connect(host="127.0.0.1", port=cluster.servers[0].sql_port, user=login,
                        password=password).close()


def test_restore_takes_no_password_from_an_unrelated_dropped_account(make_cluster):
    cluster = make_cluster(server_count=1)
    cluster.create_account("template")
    cluster.create_account("acme", password="unrelated")
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--from-account", "template")
    Account(cluster, "acme", "test-password").connect().close()
