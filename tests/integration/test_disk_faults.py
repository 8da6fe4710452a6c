"""Damaged, outdated and full disks under an account's only copy."""

import os
import struct
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from harness import Account, Cluster, wait_until
from harness.raw_client import RawClient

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


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_wal_recycles_its_segments_on_a_full_device(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2500k", "wal", tmp_path], check=True)
    try:
        cluster = make_cluster(server_count=1, copies=1, settings={
            "storage.wal_directory": str(tmp_path), "storage.wal_segment_size": "1MiB",
        })
        account = create_orders(cluster)
        insert_orders(account, range(150), "REPEAT('x', 40000)")
        cluster.servers[0].restart()
        assert count_orders(account) == 150
    finally:
        subprocess.run(["umount", "--lazy", tmp_path], check=True)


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
