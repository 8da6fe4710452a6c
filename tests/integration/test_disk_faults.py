"""Damaged, outdated and full disks under an account's only copy."""

import json
import os
import shutil
import struct
from contextlib import suppress
from pathlib import Path
from typing import Callable, Optional

import pymysql
import pytest

from harness import NO_ARCHIVE, Account, Cluster, wait_until
from harness.archive import hide_archive, wait_until_archived
from harness.disk_image import restore_image, take_image
from harness.raw_client import RawClient
from harness.small_file_systems import fill_file_system
from harness.sql import query_rows
from test_disk_budget import mount_small_file_system
from test_server_process import call_admin_api

MakeCluster = Callable[..., Cluster]


def create_orders(
    cluster: Cluster, name: Optional[str] = None, server: Optional[str] = None
) -> Account:
    account = cluster.create_account(name, server=server)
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
    with hide_archive(cluster):
        cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    assert count_orders(account) == 1


def test_follower_omits_no_commit_after_a_recovery(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    follower = cluster.spawn("log", "show", f"{account.name}/shop", "--follow", "--json")
    insert_orders(account, range(1), "'last commit'")
    assert any("last commit" in line for line in follower.stdout)
    server.kill()
    damage_marker(min(server.data_directory.glob("wal/*.wal")), b"last commit")
    server.start()
    wait_for_problem(cluster, "needs_recovery")
    with hide_archive(cluster):
        cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    insert_orders(account, range(1), "'first new commit'")
    insert_orders(account, range(1, 2), "'second new commit'")
    assert follower.stdout.readline() == ""
    assert follower.wait() == 1
    assert "has been recovered" in follower.stderr.read()


def test_log_is_not_exported_until_the_account_is_recovered(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    insert_orders(account, range(1), "'first commit'")
    database = json.loads(call_admin_api(
        cluster, "/v1/log/find", json.dumps({"account": account.name, "database": "shop"})
    )[1])
    # The request with which `log show` resumes after a lost connection.
    read_request = json.dumps({
        "account": account.name, "database_id": database["id"], "from": 1,
        "to": database["position"],
    })
    insert_orders(account, range(1, 2), "'last commit'")
    server.kill()
    damage_marker(min(server.data_directory.glob("wal/*.wal")), b"last commit")
    server.start()
    wait_for_problem(cluster, "needs_recovery")
    response = call_admin_api(cluster, "/v1/log/read", read_request)[1]
    assert "first commit" not in response and "needs recovery" in response
    with hide_archive(cluster):
        cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    assert count_orders(account) == 1
    assert "first commit" in call_admin_api(cluster, "/v1/log/read", read_request)[1]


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
        with hide_archive(cluster):
            cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    server.restart()
    assert count_orders(account) == 1


@pytest.mark.parametrize("commits_alone", [False, True])
def test_copied_files_stop_only_the_account_with_one_copy(
    make_cluster: MakeCluster, commits_alone: bool
) -> None:
    cluster = make_cluster(server_count=2)
    account = create_orders(cluster, server="s0")
    server = cluster.get_server("s0")
    if commits_alone:
        cluster.get_server("s1").kill()
    else:
        cluster.create_account(server=server.name)
        cluster.run("account", "placement", account.name, "--copies", 1)
    wait_until(lambda: not account.get_status()["standby"])
    server.pause()
    image_directory = shutil.copytree(server.data_directory, server.directory / "image")
    server.resume()
    insert_orders(account, range(1))
    server.kill()
    shutil.rmtree(server.data_directory)
    image_directory.rename(server.data_directory)
    server.start()
    wait_for_problem(cluster, "needs_recovery")
    with hide_archive(cluster):
        cluster.run(
            "account", "recover", account.name, "--server", server.name, "--accept-data-loss")
    server.restart()
    assert count_orders(account) == 0


@pytest.mark.parametrize("pack_age", ["100ms", "6h"], ids=["segment", "pack"])
def test_archive_proves_that_a_recent_image_lacks_commits(
    make_cluster: MakeCluster, pack_age: str
) -> None:
    cluster = make_cluster(server_count=1, copies=1, settings={
        "storage.wal_segment_size": "1MiB", "archive.upload_interval": "100ms",
        "archive.pack_age": pack_age,
    })
    account, server = create_orders(cluster), cluster.servers[0]
    wait_until_archived(cluster)
    with account.connect() as connection:
        cluster.etcd_members[0].kill()  # The server cannot renew its watermark.
        image = take_image(server)
        query_rows(connection, "INSERT INTO shop.orders VALUES (1, 'lost')")
    wait_until(lambda: server.read_metrics()["tenantdb_archive_lag_seconds"] == 0)
    if pack_age == "100ms":
        wait_until(lambda: not any(cluster.directory.glob("archive/packs/s0/*")))
    server.kill()
    if pack_age == "100ms":
        shutil.rmtree(cluster.directory / "archive/states")
    restore_image(server, image)
    cluster.etcd_members[0].start()
    server.start()
    wait_for_problem(cluster, "needs_recovery")
    cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    assert count_orders(account) == 1
    wait_until_archived(cluster)


@pytest.mark.parametrize("keeps_connection", [True, False])
def test_gateway_proves_that_a_recent_image_lacks_commits(
    make_cluster: MakeCluster, keeps_connection: bool
) -> None:
    cluster = make_cluster(server_count=1, copies=1, gateway_count=1, settings={
        "sql.routing_timeout": "1s", "storage.wal_segment_size": "1MiB", "archive.url": "",
    })
    account, server = create_orders(cluster), cluster.servers[0]
    connection = account.connect(server="g0")
    cluster.etcd_members[0].kill()  # The server cannot renew its watermark.
    image = take_image(server)
    query_rows(connection, "INSERT INTO shop.orders VALUES (1, 'lost')")
    server.kill()
    if not keeps_connection:
        connection.close()
    restore_image(server, image)
    cluster.etcd_members[0].start()
    server.start()
    if not keeps_connection:
        # These commits reuse the sequence of the lost one.
        insert_orders(account, range(2, 5))
        with pytest.raises(Exception, match="1053"):
            account.connect(server="g0")
    wait_for_problem(cluster, "needs_recovery")
    assert "has seen commits that this copy lacks" in server.read_log()
    cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    for _ in range(2):
        with account.connect(server="g0") as new_connection:
            assert not query_rows(new_connection, "SELECT id FROM shop.orders WHERE id = 1")
        server.restart()


# Not strict: the server may renew its watermark between the commit and the kill.
@pytest.mark.parametrize("stop_method", ["terminate", pytest.param("kill", marks=pytest.mark.xfail(
    reason="journal/bugs/known_recent_disk_image_is_not_detected.md", strict=False))])
def test_recent_image_that_keeps_the_birth_times_is_detected(
    make_cluster: MakeCluster, stop_method: str
) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_orders(cluster), cluster.servers[0]
    image = take_image(server)
    insert_orders(account, range(1))
    getattr(server, stop_method)()
    restore_image(server, image)
    server.start()
    assert "the disk is older than the last registration" in server.read_log()


def test_runtime_directory_reveals_an_image_without_a_reboot(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("RUNTIME_DIRECTORY", f"{tmp_path}:{tmp_path / 'unused'}")
    cluster = make_cluster(server_count=1, copies=1, settings=NO_ARCHIVE)
    account, server = create_orders(cluster), cluster.servers[0]
    server.kill()
    server.start()
    assert count_orders(account) == 0
    image = take_image(server)
    insert_orders(account, range(1))
    server.kill()
    restore_image(server, image)
    server.start()
    assert "the end of the WAL is damaged or missing" in server.read_log()
    wait_for_problem(cluster, "needs_recovery")
    cluster.run("account", "recover", account.name, "--server", server.name, "--accept-data-loss")
    server.kill()
    server.start()
    assert count_orders(account) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
@pytest.mark.parametrize("is_full", [False, True])
def test_missing_runtime_mark_is_reported(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, is_full: bool
) -> None:
    with mount_small_file_system(tmp_path, 64 << 10):
        if is_full:
            fill_file_system(tmp_path, 0)
        monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
        cluster = make_cluster(server_count=1, copies=1, settings=NO_ARCHIVE)
        insert_orders(create_orders(cluster), range(3))
        assert cluster.servers[0].read_log().count("cannot record the end of the WAL") == is_full


@pytest.mark.parametrize("has_runtime_directory", [True, pytest.param(
    False, marks=pytest.mark.xfail(
        strict=True, raises=pymysql.Error,
        reason="journal/bugs/stale_runtime_mark_stops_recovered_server.md"))])
def test_runtime_mark_does_not_outlive_a_recovery(
    make_cluster: MakeCluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path,
    has_runtime_directory: bool
) -> None:
    """`has_runtime_directory` applies to the process that runs during the recovery."""
    monkeypatch.setenv("RUNTIME_DIRECTORY", str(tmp_path))
    cluster = make_cluster(server_count=1, copies=1,
                           settings=NO_ARCHIVE | {"sql.routing_timeout": "3s"})
    account, server = create_orders(cluster), cluster.servers[0]
    server.terminate()
    image_directory = shutil.copytree(server.data_directory, server.directory / "image")
    server.start()
    insert_orders(account, range(200))
    server.terminate()
    shutil.rmtree(server.data_directory)
    image_directory.rename(server.data_directory)
    with monkeypatch.context() as environment:
        if not has_runtime_directory:
            environment.delenv("RUNTIME_DIRECTORY")
        server.start()
    wait_for_problem(cluster, "needs_recovery")
    cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    insert_orders(account, range(1))
    server.terminate()
    server.start()
    assert count_orders(account) == 1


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


def quarantine_only_copy(account: Account, pattern: str) -> None:
    server = account.cluster.servers[0]
    wait_until(lambda: len(list(server.data_directory.glob("accounts/*"))) == 1)
    server.terminate()
    path = max(server.data_directory.glob(f"accounts/*/engine/{pattern}"), key=os.path.getsize)
    damage_marker(path, path.read_bytes()[path.stat().st_size // 2:])
    server.start()
    assert account.cluster.run("verify", account.name, check=False).returncode == 1
    wait_for_problem(account.cluster, "not_serving")


@pytest.mark.parametrize("pattern", ["*.sst", "MANIFEST-*"])
def test_restore_replays_the_change_logs_of_a_quarantined_copy(
    make_cluster: MakeCluster, tmp_path: Path, pattern: str
) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account = create_orders(cluster)
    insert_orders(account, range(10))
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    insert_orders(account, range(10, 200))
    quarantine_only_copy(account, pattern)
    cluster.run("restore", "first", "--snapshot", tmp_path / "snapshot")
    cluster.run("restore", "second", "--from-account", account.name)
    assert count_orders(Account(cluster, "second", account.password)) == 200
    cluster.run("account", "drop", "--purge", account.name)
    cluster.run("restore", account.name, "--from-account", "first")
    assert count_orders(account) == 200


@pytest.mark.parametrize("retains_snapshot_commit", [True, False])
def test_quarantined_copy_continues_the_snapshot_that_it_was_restored_from(
    make_cluster: MakeCluster, tmp_path: Path, retains_snapshot_commit: bool
) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, path = create_orders(cluster), tmp_path / "snapshot"
    cluster.run("log", "discard", account.name, "--accept-history-loss")
    if retains_snapshot_commit:
        account.execute("CREATE TABLE shop.notes (id INT)")
    cluster.run("snapshot", "create", account.name, "--output", path)
    cluster.run("account", "drop", "--purge", account.name)
    cluster.run("restore", account.name, "--snapshot", path)
    insert_orders(account, range(200))
    expected_commits = account.read_change_log("shop")
    quarantine_only_copy(account, "*.sst")
    cluster.run("restore", "copy", "--snapshot", path)
    copy = Account(cluster, "copy", account.password)
    assert count_orders(copy) == 200
    result = cluster.run("log", "show", f"{account.name}/shop", check=False)
    assert result.returncode == 1 and "has the same change logs" in result.stderr
    assert copy.read_change_log("shop") == expected_commits


def test_quarantined_copy_does_not_continue_the_snapshot_of_another_account(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    original = create_orders(cluster)
    cluster.run("snapshot", "create", original.name, "--output", tmp_path / "snapshot")
    cluster.run("account", "drop", "--purge", original.name)
    successor = create_orders(cluster, original.name)
    insert_orders(successor, range(200))
    quarantine_only_copy(successor, "*.sst")
    cluster.run("restore", "copy", "--snapshot", tmp_path / "snapshot")
    assert count_orders(Account(cluster, "copy", original.password)) == 0


def exhaust_resource(filler_directory: Path, resource: str) -> None:
    filler_directory.mkdir()
    contents = bytes(1 << 20 if resource == "bytes" else 0)
    with suppress(OSError):
        for index in range(100_000):
            (filler_directory / str(index)).write_bytes(contents)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
@pytest.mark.parametrize("resource", ["bytes", "inodes"])
def test_snapshot_and_move_work_on_a_completely_full_disk(
    make_cluster: MakeCluster, tmp_path: Path, resource: str
) -> None:
    cluster = make_cluster(server_count=2, copies=1, start=False)
    directory = cluster.servers[0].data_directory

    def has_reserves() -> bool:
        return all((directory / name).exists() for name in ["reserve", "snapshot-reserve"])

    with mount_small_file_system(directory, 400 << 20, inode_count=4096):
        cluster.start()
        account = create_orders(cluster, server="s0")
        insert_orders(account, range(30), "REPEAT('x', 100000)")
        wait_until(has_reserves)
        exhaust_resource(directory / "filler", resource)
        cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
        account.move_to("s1")
        assert count_orders(account) == 30
        exhaust_resource(directory / "filler" / "second", resource)
        cluster.servers[0].restart()
        shutil.rmtree(directory / "filler")
        wait_until(has_reserves)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
@pytest.mark.parametrize("stop_method", [None, "terminate", "kill"])
def test_move_from_a_completely_full_disk_needs_no_flush(
    make_cluster: MakeCluster, stop_method: str | None
) -> None:
    # Each reserve has 1 MiB.
    cluster = make_cluster(server_count=2, copies=1, start=False, settings=NO_ARCHIVE | {
        "storage.min_free_space": "32MiB", "storage.checkpoint_interval": "1h"})
    directory = cluster.servers[0].data_directory
    with mount_small_file_system(directory, 400 << 20):
        cluster.start()
        account = create_orders(cluster, server="s0")
        insert_orders(account, range(10))
        if stop_method:  # Only an orderly stop flushes the account.
            getattr(cluster.servers[0], stop_method)()
            cluster.servers[0].start()
        insert_orders(account, range(10, 40), "REPEAT('x', 100000)")
        wait_until((directory / "snapshot-reserve").exists)
        # At once, since a checkpoint would flush the account while the disk is filling.
        wait_until(lambda: fill_file_system(directory, free_bytes=0) is None, ignored=(OSError,))
        account.move_to("s1")
        assert count_orders(account) == 40
        cluster.run("verify", account.name)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
@pytest.mark.parametrize("stop_method", ["terminate", "kill"])
def test_copy_without_a_directory_serves_on_a_completely_full_disk(
    make_cluster: MakeCluster, stop_method: str
) -> None:
    cluster = make_cluster(server_count=2, start=False, settings=NO_ARCHIVE)
    directory = cluster.servers[1].data_directory
    with mount_small_file_system(directory, inode_count=4096):
        cluster.start()
        account = create_orders(cluster, server="s0")
        insert_orders(account, range(3))
        wait_until(lambda: account.get_status()["standby"])
        cluster.servers[0].kill()
        wait_until(lambda: account.get_owner() == "s1", timeout=30)
        assert not list((directory / "accounts").iterdir())
        exhaust_resource(directory / "filler", "inodes")
        assert count_orders(account) == 3
        shutil.rmtree(directory / "filler")
        getattr(cluster.servers[1], stop_method)()
        if stop_method == "terminate":
            assert list((directory / "accounts").iterdir())
        cluster.servers[1].start()
        assert count_orders(account) == 3


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_server_without_inodes_gives_up_its_accounts(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2, start=False)
    directory = cluster.servers[0].data_directory
    with mount_small_file_system(directory, inode_count=4096):
        cluster.start()
        account = create_orders(cluster, server="s0")
        wait_until(lambda: account.get_status()["standby"])
        exhaust_resource(directory / "filler", "inodes")
        wait_until(lambda: account.get_owner() == "s1", timeout=30)
        assert "inode_percent=0" in cluster.run_json("status")["servers"][0]["disk_problem"]
        insert_orders(account, range(3))
        shutil.rmtree(directory / "filler")
        wait_until(lambda: "disk_problem" not in cluster.run_json("status")["servers"][0])


def test_removed_spool_directory_is_created_again(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account, directory = create_orders(cluster), cluster.servers[0].data_directory / "spool"
    shutil.rmtree(directory)
    wait_until(directory.exists, timeout=20)
    insert_orders(account, range(1), "REPEAT('x', 5000000)")
    assert account.verify()["match"]


def test_in_place_restore_to_a_time_after_the_last_removed_commit(account: Account) -> None:
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT, note TEXT)")
    time_query = "SELECT DATE_FORMAT(UTC_TIMESTAMP(6), '%Y-%m-%dT%T.%fZ')"
    ((removed_time,),) = account.execute(time_query)
    insert_orders(account, range(3))
    account.cluster.run("log", "discard", account.name, "--archive", "--accept-history-loss")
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
