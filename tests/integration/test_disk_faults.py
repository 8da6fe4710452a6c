"""Damaged, outdated and full disks under an account's only copy."""

import os
import shutil
import struct
from pathlib import Path
from typing import Callable

import pytest

from harness import Account, Cluster, wait_until
from harness.raw_client import RawClient
from test_disk_budget import mount_small_file_system

MakeCluster = Callable[..., Cluster]


def create_orders(cluster: Cluster) -> Account:
    account = cluster.create_account()
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY, note LONGTEXT)"
    )
    return account


def insert_orders(account: Account, ids: range, note: str = "SHA2(RAND(), 512)") -> None:
    account.execute(*(f"INSERT INTO shop.orders VALUES ({number}, {note})" for number in ids))


def count_orders(account: Account) -> int:
    return int(account.execute("SELECT COUNT(note) FROM shop.orders")[0][0])


def damage_marker(path: Path, marker: bytes) -> None:
    with open(path, "r+b") as file:
        file.seek(file.read().rindex(marker))
        file.write(bytes([marker[0] ^ 1]))


def wait_for_problem(cluster: Cluster, problem: str) -> None:
    wait_until(lambda: [problem] == [
        entry["problem"] for entry in cluster.run_json("status")["degraded_accounts"]
    ], problem, timeout=20)


def test_damaged_last_wal_group_needs_an_operator(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    insert_orders(account, range(1))
    insert_orders(account, range(1, 2), "'last commit'")
    server.kill()
    damage_marker(min(server.data_directory.glob("wal/*.wal")), b"last commit")
    server.start()
    wait_for_problem(cluster, "needs_recovery")
    cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    assert count_orders(account) == 1


@pytest.mark.parametrize("is_running", [True, False])
def test_copy_of_the_data_directory_is_trusted_only_after_a_stop(
    make_cluster: MakeCluster, is_running: bool
) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    insert_orders(account, range(1))
    server.pause() if is_running else server.terminate()
    image_directory = shutil.copytree(server.data_directory, server.directory / "image")
    if is_running:
        server.resume()
        insert_orders(account, range(1, 2))
        server.kill()
    shutil.rmtree(server.data_directory)
    image_directory.rename(server.data_directory)
    server.start()
    if is_running:
        wait_for_problem(cluster, "needs_recovery")
        cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    server.restart()
    assert count_orders(account) == 1


# Not strict: the server may renew its watermark between the commit and the kill.
@pytest.mark.xfail(reason="journal/bugs/known_recent_disk_image_is_not_detected.md", strict=False)
def test_recent_image_that_keeps_the_birth_times_is_detected(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    server.pause()
    image = {path: path.read_bytes() for path in server.data_directory.glob("wal/*")}
    server.resume()
    insert_orders(account, range(1))
    server.kill()
    for path, contents in image.items():
        path.write_bytes(contents)
    server.start()
    assert "the disk is older than the last registration" in server.read_log()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_wal_recycles_its_segments_on_a_full_device(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    with mount_small_file_system(tmp_path, 2500 << 10):
        cluster = make_cluster(server_count=1, copies=1, settings={
            "storage.wal_directory": str(tmp_path), "storage.wal_segment_size": "1MiB",
        })
        account = create_orders(cluster)
        insert_orders(account, range(150), "REPEAT('x', 40000)")
        cluster.servers[0].restart()
        assert count_orders(account) == 150


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_replay_of_a_restore_leaves_the_headroom_free(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1, start=False)
    directory = cluster.servers[0].data_directory
    with mount_small_file_system(directory, 400 << 20):
        cluster.start()
        account = create_orders(cluster)
        insert_orders(account, range(30), "REPEAT('x', 1000000)")
        cluster.stop()
        # The margin and the headroom are 40 MiB each.
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (90 << 20)))
        cluster.start()
        result = cluster.run(
            "restore", "copy", "--from-account", account.name,
            "--to-sequence", account.get_status()["sequence"], check=False,
        )
        assert "the rest is kept for its accounts" in result.stderr


def test_status_lists_an_owner_with_a_damaged_change_log(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    insert_orders(account, range(1), "'logged note'")
    server.terminate()
    damage_marker(next(server.data_directory.glob("accounts/*/log/1-1.log")), b"logged note")
    server.start()
    assert cluster.run("verify", account.name, check=False).returncode == 1
    wait_for_problem(cluster, "damaged")
    cluster.run("log", "discard", account.name, "--accept-history-loss")
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"], timeout=20)


def test_log_show_reads_an_unreadable_segment_from_the_standby(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2)
    account = create_orders(cluster)
    wait_until(lambda: account.get_status()["standby"])
    insert_orders(account, range(3))
    expected = account.read_change_log("shop")
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    (path,) = cluster.get_server(account.get_owner()).data_directory.glob("accounts/*/log/1-1.log")
    path.unlink()
    path.mkdir()
    assert account.read_change_log("shop") == expected


@pytest.mark.parametrize("pattern", ["*.sst", "MANIFEST-*"])
def test_restore_replays_the_change_logs_of_a_quarantined_copy(
    make_cluster: MakeCluster, tmp_path: Path, pattern: str
) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    insert_orders(account, range(10))
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    insert_orders(account, range(10, 200))
    server.terminate()
    path = max(server.data_directory.glob(f"accounts/*/engine/{pattern}"), key=os.path.getsize)
    damage_marker(path, path.read_bytes()[path.stat().st_size // 2:])
    server.start()
    assert cluster.run("verify", account.name, check=False).returncode == 1
    wait_for_problem(cluster, "not_serving")
    cluster.run("restore", "first", "--snapshot", tmp_path / "snapshot")
    cluster.run("restore", "second", "--from-account", account.name)
    assert count_orders(Account(cluster, "second", account.password)) == 200
    cluster.run("account", "drop", account.name)
    cluster.run("restore", account.name, "--from-account", "first")
    assert count_orders(account) == 200


def test_in_place_restore_to_a_time_after_the_last_removed_commit(account: Account) -> None:
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT, note TEXT)")
    time_query = "SELECT DATE_FORMAT(UTC_TIMESTAMP(6), '%Y-%m-%dT%T.%fZ')"
    ((removed_time,),) = account.execute(time_query)
    insert_orders(account, range(3))
    account.cluster.run("log", "discard", account.name, "--accept-history-loss")
    ((retained_time,),) = account.execute(time_query)
    account.execute("DELETE FROM shop.orders")
    command = ["restore", account.name, "--in-place", "--to-time"]
    assert "begins later" in account.cluster.run(*command, removed_time, check=False).stderr
    account.cluster.run(*command, retained_time)
    assert count_orders(account) == 3


def test_cursor_never_returns_changed_bytes_of_its_file(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    with RawClient(server.sql_port) as client:
        client.log_in(account.name, account.password, "shop")
        statement = client.prepare("SELECT CONCAT(REPEAT('x', 2000000), 'end of the value')")
        client.send_command(b"\x17" + statement + b"\1\1\0\0\0")
        client.read_until_eof()
        (path,) = (
            path for path in Path(f"/proc/{server.pid}/fd").iterdir()
            if "tenantdb-cursor" in os.path.realpath(path)
        )
        damage_marker(path, b"end of the value")
        reply = client.run_command(b"\x1c" + statement + struct.pack("<I", 1))
        assert b"of the value" not in (reply or b"")
