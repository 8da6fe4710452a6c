"""Moves, standbys and failover between real processes."""

import json
import shutil
from typing import Any, Callable

import pymysql
import pytest

from harness import Account, Cluster, CommandError, query_value, wait_until

MakeCluster = Callable[..., Cluster]
SLOW_TRANSFER = {"moves.transfer_rate": 2 << 20}


def create_shop(cluster: Cluster, megabytes: int = 0) -> Account:
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE shop",
        "CREATE TABLE shop.item (id INT PRIMARY KEY AUTO_INCREMENT, data LONGBLOB)",
    )
    with account.connect() as connection, open("/dev/urandom", "rb") as source:
        for _ in range(megabytes * 8):
            connection.cursor().execute(
                "INSERT INTO shop.item (data) VALUES (UNHEX(%s))", [source.read(128 << 10).hex()]
            )
    return account


def insert_item(account: Account, server: str) -> bool:
    with account.connect(server=server) as connection:
        connection.cursor().execute("INSERT INTO shop.item (data) VALUES ('x')")
        connection.commit()
    return True


def count_items(account: Account, server: str) -> int:
    def run_query() -> list[int]:
        with account.connect(server=server) as connection:
            return [query_value(connection, "SELECT COUNT(*) FROM shop.item")]

    return wait_until(run_query, "the account serves", ignored=(pymysql.OperationalError,))[0]


def get_placement(account: Account) -> Any:
    return account.cluster.run_json("account", "show", account.name, "--placement")


def wait_for_standby(account: Account) -> str:
    return str(wait_until(lambda: get_placement(account)["standby"], "a standby exists"))


def wait_for_copying(cluster: Cluster) -> Any:
    def find_move() -> Any:
        moves = cluster.run_json("moves", "list")["moves"]
        return next((move for move in moves if move["bytes_copied"] > 0), None)

    return wait_until(find_move, "the move copies")


def wait_for_deletion(cluster: Cluster, server: str) -> None:
    accounts_directory = cluster.get_server(server).data_directory / "accounts"
    wait_until(lambda: not any(accounts_directory.iterdir()), f"{server} holds no copy")


def test_move_to_the_standby_copies_nothing(cluster: Cluster) -> None:
    account = create_shop(cluster, megabytes=2)
    standby = wait_for_standby(account)
    assert account.move_to(standby)["bytes_copied"] == 0
    placement = get_placement(account)
    assert (placement["server"], placement["standby"]) == (standby, "s0")
    account.verify()


def test_cancelled_move_leaves_nothing_behind(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2, copies=1, settings=SLOW_TRANSFER)
    account = create_shop(cluster, megabytes=32)
    command = cluster.spawn("move", account.name, "--to", "s1", "--json")
    move = wait_for_copying(cluster)
    assert move["state"] == "copying" and move["retained_bytes"] > 0
    cluster.run("moves", "cancel", account.name)
    assert json.loads(command.communicate()[0])["state"] == "cancelled"
    assert command.returncode != 0
    wait_for_deletion(cluster, "s1")
    assert account.get_owner() == "s0" and insert_item(account, "s1")


@pytest.mark.parametrize("target", ["s0", "s1"])
def test_move_outlives_its_command_and_a_restart(make_cluster: MakeCluster, target: str) -> None:
    cluster = make_cluster(server_count=2, copies=1, settings=SLOW_TRANSFER)
    account = create_shop(cluster, megabytes=3)
    command = cluster.spawn("move", account.name, "--to", "s1")
    wait_for_copying(cluster)
    command.kill()
    cluster.get_server(target).restart()
    wait_until(lambda: account.get_owner() == "s1", "the move completes")
    wait_for_deletion(cluster, "s0")
    assert count_items(account, "s0") == 24
    account.verify()


@pytest.mark.parametrize("has_old_image", [False, True])
def test_owner_with_an_empty_or_old_disk_is_rebuilt(
    make_cluster: MakeCluster, has_old_image: bool
) -> None:
    cluster = make_cluster(server_count=2)
    account = create_shop(cluster, megabytes=2)
    owner = cluster.get_server("s0")
    image = owner.directory / "image"
    wait_for_standby(account)
    owner.pause()
    shutil.copytree(owner.data_directory, image)
    owner.resume()
    count_items(account, "s0")
    wait_for_standby(account)
    account.move_to("s0")
    for _ in range(10):
        insert_item(account, "s0")
    wait_for_standby(account)

    owner.kill()
    shutil.rmtree(owner.data_directory)
    if has_old_image:
        image.rename(owner.data_directory)
    owner.start()
    assert count_items(account, "s0") == 26
    assert wait_for_standby(account) == "s0"
    account.verify()


def test_paused_owner_serves_no_stale_read(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2)
    account = create_shop(cluster)
    wait_for_standby(account)
    with account.connect(server="s0") as connection:
        cluster.get_server("s0").pause()
        wait_until(lambda: account.get_owner() == "s1", "the standby takes over")
        insert_item(account, "s1")
        cluster.get_server("s0").resume()
        assert query_value(connection, "SELECT COUNT(*) FROM shop.item") == 1


def test_commits_continue_without_etcd(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2)
    account = create_shop(cluster)
    wait_for_standby(account)
    cluster.etcd_members[0].kill()
    for server in ["s0", "s1"] * 10:
        insert_item(account, server)
    assert count_items(account, "s0") == 20


def test_directory_restored_from_a_backup_deletes_nothing(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2)
    etcd, server = cluster.etcd_members[0], cluster.get_server("s0")
    etcd.kill()
    shutil.copytree(etcd.directory / "data", etcd.directory / "backup")
    etcd.start()
    account = create_shop(cluster)
    insert_item(account, "s0")
    for member in cluster.servers:
        wait_until((member.data_directory / "directory_revision").exists, "the revision is saved")

    etcd.kill()
    (etcd.directory / "data").rename(etcd.directory / "current")
    (etcd.directory / "backup").rename(etcd.directory / "data")
    etcd.start()
    server.kill()
    server.start()
    assert "restored from a backup" in server.read_log()
    assert server.read_metrics()["tenantdb_ready"] == 0
    wait_until(lambda: "restored from a backup" in cluster.get_server("s1").read_log())

    cluster.stop(force=True)
    shutil.rmtree(etcd.directory / "data")
    (etcd.directory / "current").rename(etcd.directory / "data")
    cluster.start()
    assert count_items(account, "s0") == 1
    assert wait_for_standby(account)


def test_operator_recovers_from_the_remaining_copy(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2)
    account = create_shop(cluster)
    wait_for_standby(account)
    insert_item(account, "s0")
    recover = ["account", "recover", account.name, "--server", "s1", "--accept-data-loss"]
    with pytest.raises(CommandError, match="the owner is running"):
        cluster.run(*recover)
    cluster.stop(force=True)
    cluster.etcd_members[0].start()
    cluster.get_server("s1").start()
    cluster.run(*recover)
    assert count_items(account, "s1") == 1
