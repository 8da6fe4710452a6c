"""`account drop` keeps the data for `account undrop` until a purge or the grace period's end."""

import pymysql
import pytest

from harness import CommandError, query_rows, wait_until
from harness.cluster import Account
from harness.directory_loss import Ledger, lose_etcd_data, wait_until_healthy
from harness.sql import get_error_number, open_connection


def list_dropped(cluster):
    return cluster.run_json("account", "dropped")["accounts"]


def count_copies(cluster):
    return sum(len(list(server.data_directory.glob("accounts/*"))) for server in cluster.servers)


def test_dropped_account_survives_failover_drain_and_rebuild(make_cluster):
    cluster = make_cluster(gateway_count=1)
    ledger = Ledger(cluster)
    connections = [ledger.connect(member) for member in ["s0", "s2", "g0"]]
    ledger.insert_key(connections[0])
    cluster.run("account", "drop", ledger.name)
    assert cluster.run_json("account", "list")["accounts"] == []
    for connection in connections:
        with pytest.raises(pymysql.Error):
            ledger.insert_key(connection)
    for member in ["s0", "s1", "s2", "g0"]:
        with pytest.raises(pymysql.OperationalError, match="1045"):
            ledger.connect(member)

    cluster.servers[0].kill()
    wait_until(lambda: list_dropped(cluster)[0]["server"] != "s0")
    cluster.servers[0].start()
    cluster.run("drain", list_dropped(cluster)[0]["server"])
    wait_until_healthy(cluster)
    assert list_dropped(cluster)[0]["standby"]
    lose_etcd_data(cluster)
    for server in cluster.servers:
        wait_until(lambda: "waiting for `tenantdb directory rebuild`" in server.read_log())
    cluster.run("directory", "rebuild", "--servers", "3")
    cluster.create_account(f"{ledger.name}_web")
    cluster.run("account", "drop", f"{ledger.name}_web")

    cluster.run("account", "undrop", ledger.name)
    for member in ["s0", "s1", "s2", "g0"]:
        assert ledger.try_insert(member)
        ledger.assert_complete(member)
    assert len(ledger.account.verify()["copies"]) == 2


def test_undrop_displaces_no_account_or_login(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    original = cluster.create_account("shop", password="old")
    original.execute("CREATE DATABASE old", "CREATE USER shop_web IDENTIFIED BY 'old'",
                     "CREATE USER shop_cron IDENTIFIED BY 'old'")
    cluster.run("account", "drop", "shop")
    cluster.create_account("shop").execute("CREATE USER shop_web IDENTIFIED BY 'new'")
    for name in ["shop", "shop_web"]:
        with pytest.raises(CommandError, match="choose another name"):
            cluster.run("account", "undrop", "shop", "--as", name)
    assert cluster.run_json("account", "undrop", "shop", "--as", "former")["logins"] == [
        {"name": "shop_cron", "state": "restored"}, {"name": "shop_web", "state": "name_in_use"}]

    def assert_logins_connect():
        Account(cluster, "former", "old").execute("USE old")
        for login, password in [("shop_web", "new"), ("shop_cron", "old")]:
            for member in [*cluster.servers, *cluster.gateways]:
                with open_connection(member.sql_port, login, password, None) as connection:
                    query_rows(connection, "SELECT 1")

    assert_logins_connect()
    cluster.run("directory", "rebuild", "--servers", "2")
    assert_logins_connect()


def test_programs_of_a_replaced_login_keep_its_privileges(make_cluster):
    cluster = make_cluster(server_count=1)
    account = cluster.create_account("shop")
    account.execute(
        "CREATE DATABASE payroll", "CREATE TABLE payroll.salaries (n INT)", "CREATE DATABASE blog",
        "GRANT ALL ON blog.* TO author IDENTIFIED BY 'secret'",
        "CREATE DEFINER = author PROCEDURE blog.as_author() SELECT * FROM payroll.salaries")
    cluster.run("account", "drop", "shop")
    cluster.run("account", "undrop", "shop", "--as", "author")
    with Account(cluster, "author", account.password).connect("blog") as connection:
        query_rows(connection, "CREATE PROCEDURE as_main() SELECT * FROM payroll.salaries")
        assert get_error_number(connection, "CALL as_main()") is None
        assert get_error_number(connection, "CALL as_author()") == 1142


def test_server_that_missed_the_drops_keeps_each_account(make_cluster):
    cluster = make_cluster(server_count=2)
    first = cluster.create_account("shop", "s0")
    first.execute("CREATE DATABASE earlier")
    cluster.servers[1].kill()
    cluster.run("account", "drop", "shop")
    cluster.create_account("shop", "s0").execute("CREATE DATABASE later")
    cluster.run("account", "drop", "shop")
    cluster.servers[1].start()
    wait_until_healthy(cluster)
    assert cluster.run_json("status")["unexplained_copies"] == []
    for database in ["later", "earlier"]:
        cluster.run("account", "undrop", "shop")
        first.execute(f"USE {database}")
        cluster.run("account", "drop", "shop", "--purge")
    with pytest.raises(CommandError, match="no dropped account"):
        cluster.run("account", "undrop", "shop")


def test_only_dropped_accounts_expire(make_cluster):
    cluster = make_cluster(server_count=2, settings={
        "replication.drop_grace_period": "4s",
        "storage.account_min_flush_size": "0B",  # Gives each standby a directory.
    })
    kept, expired, purged = [Ledger(cluster) for _ in range(3)]
    cluster.run("account", "drop", kept.name)
    cluster.run("account", "undrop", kept.name)
    cluster.run("account", "drop", expired.name)
    dropped_name = cluster.run_json("account", "drop", purged.name)["kept_as"]
    cluster.run("account", "drop", dropped_name, "--purge")
    assert dropped_name not in [account["name"] for account in list_dropped(cluster)]
    wait_until(lambda: not list_dropped(cluster) and count_copies(cluster) == 2, ignored=(OSError,))
    assert kept.try_insert("s1")
