"""The grace period of `account drop`."""

import os

import pymysql
import pytest

from harness import Account, query_rows, wait_until
from harness.background import run_in_background
from harness.disk import measure_available_bytes, mount_small_file_system
from harness.shop import create_shop, dump_account


def list_holders(cluster):
    return [row["server"] for row in cluster.run_json("account", "list-dropped")["accounts"]]


def get_undrop_error(cluster, name):
    result = cluster.run("account", "undrop", name, check=False)
    assert result.returncode == 1
    return result.stderr


def test_undrop_brings_back_data_logins_and_history(make_cluster):
    cluster = make_cluster(server_count=2)
    shop = create_shop(cluster.create_account())
    shop.execute("CREATE USER web IDENTIFIED BY 'web-password'", "GRANT ALL ON shop.* TO web")
    web = Account(cluster, "web", "web-password")
    dump, log = dump_account(shop), shop.read_change_log("shop")
    assert cluster.run_json("account", "drop", shop.name)["expiry_time"]
    with pytest.raises(pymysql.OperationalError, match="Access denied"):
        web.connect(server="s0")
    cluster.stop(force=True)
    cluster.start()
    cluster.run("account", "undrop", shop.name)
    assert (dump_account(shop), shop.read_change_log("shop")) == (dump, log)
    with web.connect("shop", "s0") as connection:
        assert query_rows(connection, "SELECT * FROM item_count") == [(3,)]
    assert shop.get_status()["standby"]
    shop.verify()


def test_name_is_free_at_once_and_the_latest_account_returns(make_cluster):
    cluster = make_cluster(server_count=2)
    first = create_shop(cluster.create_account())
    dump = dump_account(first)
    cluster.run("account", "drop", first.name)
    second = cluster.create_account(first.name, password="second-password")
    second.execute("CREATE DATABASE second")
    assert "--as" in get_undrop_error(cluster, first.name)
    cluster.run("account", "undrop", first.name, "--as", "former")
    assert dump_account(Account(cluster, "former", first.password)) == dump
    cluster.run("account", "drop", second.name)
    cluster.run("account", "undrop", second.name)
    cluster.run("account", "purge", second.name)
    assert list(dump_account(second)) == ["second"] and not list_holders(cluster)


def test_standby_alone_has_every_acknowledged_commit(make_cluster):
    cluster = make_cluster()
    shop = create_shop(cluster.create_account(server="s0"))
    acknowledged = []

    def write_posts(stop_event):
        with pytest.raises(pymysql.Error), shop.connect("blog") as connection:
            while True:
                query_rows(connection, f"INSERT INTO posts VALUES ({len(acknowledged)})")
                acknowledged.append((str(len(acknowledged)),))

    with run_in_background(write_posts):
        wait_until(lambda: len(acknowledged) > 50)
        cluster.run("account", "drop", shop.name)
    wait_until(lambda: len(list_holders(cluster)) == 2)
    cluster.servers[0].kill()
    cluster.run("account", "undrop", shop.name)
    assert set(acknowledged) <= set(shop.execute("SELECT title FROM blog.posts"))


def test_outdated_copy_is_used_only_on_request(make_cluster):
    cluster = make_cluster(server_count=2)
    shop = create_shop(cluster.create_account(server="s0"))
    dump = dump_account(shop)
    cluster.servers[1].kill()
    shop.execute("DELETE FROM shop.orders")
    cluster.run("account", "drop", shop.name)
    cluster.servers[1].start()
    wait_until(lambda: list_holders(cluster) == ["s0", "s1"])
    cluster.servers[0].kill()
    assert "s0" in get_undrop_error(cluster, shop.name)
    cluster.run("account", "undrop", shop.name, "--server", "s1")
    assert dump_account(shop) == dump


@pytest.mark.parametrize("ending", ["purge", "later_purge", "expiry"])
def test_files_are_removed_when_the_grace_period_ends(make_cluster, ending):
    settings = {"storage.drop_grace_period": "1s"} if ending == "expiry" else {}
    cluster = make_cluster(server_count=2, settings=settings)
    shop = create_shop(cluster.create_account())
    cluster.run("account", "drop", shop.name, *(["--purge"] if ending == "purge" else []))
    if ending == "later_purge":
        cluster.run("account", "purge", shop.name)
    for server in cluster.servers:
        wait_until(lambda: not any(server.data_directory.glob("accounts/*")))
        wait_until(lambda: not any(server.data_directory.glob("dropped/*")))
        assert {"accounts", "dropped"} <= set(os.listdir(server.data_directory))
    assert "grace period" in get_undrop_error(cluster, shop.name)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_dropped_accounts_give_way_on_a_full_disk(make_cluster):
    cluster = make_cluster(server_count=1, start=False)
    server = cluster.servers[0]
    with mount_small_file_system(server.data_directory):
        cluster.start()
        cluster.run("account", "drop", create_shop(cluster.create_account()).name)
        assert server.read_metrics()["tenantdb_dropped_account_bytes"] > 0
        with open(server.data_directory / "filler", "wb") as filler:
            byte_count = measure_available_bytes(server.data_directory) - (150 << 20)
            os.posix_fallocate(filler.fileno(), 0, byte_count)
        wait_until(lambda: not list_holders(cluster))
        assert "grace period ends early" in server.read_log()
        cluster.stop(force=True)
