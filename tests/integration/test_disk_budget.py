"""Servers on small file systems."""

import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pymysql
import pytest

from harness import Account
from harness.load import (
    PASSWORD, create_accounts, create_dataset, list_account_names, make_group, run_load
)
from harness.polling import wait_until

MIB = 1 << 20
MOVE_COUNT = 50
FILE_SYSTEM_BYTES = 1024 * MIB
PINNED_BUDGET_BYTES = 16 * MIB
SETTINGS = {
    "moves.pinned_budget": PINNED_BUDGET_BYTES, "moves.max_transfers": MOVE_COUNT,
    "moves.stall_timeout": "600s", "storage.wal_segment_size": 4 * MIB,
    "storage.checkpoint_size": 8 * MIB,
}


@contextmanager
def mount_small_file_system(directory, byte_count=FILE_SYSTEM_BYTES, inode_count=1_000_000):
    directory.mkdir(exist_ok=True)
    options = f"size={byte_count},nr_inodes={inode_count}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "small", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def measure_tree_bytes(directory):
    """Counts each file once. Files may vanish meanwhile, so du's exit code is ignored."""
    output = subprocess.run(["du", "-sB1", directory], capture_output=True).stdout
    return int(output.split()[0])


def measure_available_bytes(directory):
    status = os.statvfs(directory)
    return status.f_bavail * status.f_frsize


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_fifty_moves_stay_within_the_budget_and_fail_no_commit(make_cluster):
    cluster = make_cluster(copies=1, settings=SETTINGS, start=False)
    small_server, _, paused_server = cluster.servers
    with mount_small_file_system(small_server.data_directory):
        cluster.start()
        port = small_server.sql_port
        movers = make_group(
            "mover", port, account_count=MOVE_COUNT, connection_count=MOVE_COUNT, row_count=20,
            archive_bytes=2 * MIB, workload="transaction", rate=500,
        )
        neighbours = make_group("neighbour", port, account_count=5, connection_count=10, rate=300)
        for group in (movers, neighbours):
            create_accounts(cluster, group)
        create_dataset(movers, neighbours)
        accounts = [Account(cluster, name, PASSWORD) for name in list_account_names(movers)]
        spool_samples, available_samples = [], []
        is_done = threading.Event()

        def sample_disk_use():
            while not is_done.wait(0.01):
                # Snapshots in transfer are hard links in the spool.
                spool_samples.append(measure_tree_bytes(small_server.data_directory / "spool"))
                available_samples.append(measure_available_bytes(small_server.data_directory))

        def run_until_done():
            errors = []
            while not is_done.is_set():
                report = run_load(movers, neighbours, duration=5, warmup=0)
                errors += [group["errors"] for group in report["groups"].values()]
            return errors

        with ThreadPoolExecutor(MOVE_COUNT + 2) as executor:
            sampler, load = executor.submit(sample_disk_use), executor.submit(run_until_done)
            try:
                time.sleep(1)
                paused_server.pause()
                moves = [
                    executor.submit(account.move_to, f"s{1 + index % 2}")
                    for index, account in enumerate(accounts)
                ]
                wait_until(
                    lambda: all(move.done() for move in moves[::2]),
                    "the moves to the running destination end", timeout=300,
                )
                paused_server.resume()
                assert [move.result()["state"] for move in moves] == ["completed"] * MOVE_COUNT
                list(executor.map(lambda account: account.move_to("s0"), accounts))
            finally:
                is_done.set()
            sampler.result()
            assert not any(load.result())

        assert 0 < max(spool_samples) <= PINNED_BUDGET_BYTES
        assert min(available_samples) > FILE_SYSTEM_BYTES // 10
        for account in accounts:
            assert account.get_owner() == "s0"
            account.verify()
        cluster.stop(force=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_server_starts_on_a_full_disk(make_cluster):
    cluster = make_cluster(start=False, server_count=2, copies=1)
    server = cluster.servers[0]
    with mount_small_file_system(server.data_directory, 512 * MIB):
        cluster.start()
        accounts = [cluster.create_account(server=server.name) for _ in range(2)]
        for account in accounts:
            account.execute(
                "CREATE DATABASE d", "CREATE TABLE d.t (n INT)", "INSERT INTO d.t VALUES (1)"
            )
        reserve_path = server.data_directory / "reserve"
        wait_until(reserve_path.exists)
        server.kill()
        filler_path = server.data_directory / "filler"
        with open(filler_path, "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, measure_available_bytes(server.data_directory))
        assert measure_available_bytes(server.data_directory) == 0

        server.start()
        for account in accounts:
            assert account.execute("SELECT n FROM d.t") == [(1,)]
        with pytest.raises(pymysql.Error, match="disk is nearly full"):
            accounts[0].execute("INSERT INTO d.t VALUES (2)")
        accounts[0].move_to("s1")
        accounts[0].execute("INSERT INTO d.t VALUES (2)")

        filler_path.unlink()
        wait_until(reserve_path.exists)
        accounts[1].execute("INSERT INTO d.t VALUES (2)")
        assert all(account.verify()["match"] for account in accounts)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_default_limits_keep_one_account_from_filling_a_small_disk(make_cluster):
    cluster = make_cluster(start=False, server_count=1, settings={"storage.wal_segment_size": MIB})
    with mount_small_file_system(cluster.servers[0].data_directory, 256 * MIB):
        cluster.start()
        account, neighbour = cluster.create_account(), cluster.create_account()
        account.execute("CREATE DATABASE d", "CREATE TABLE d.t (body LONGBLOB)")
        insertion = "INSERT INTO d.t VALUES (REPEAT('x', 1000000))"
        with pytest.raises(pymysql.Error, match="transaction is too large"):
            account.execute("BEGIN", *[insertion] * 20)
        with pytest.raises(pymysql.Error, match=f"quota.*{128 * MIB}"):
            account.execute(*[insertion] * 200)
        neighbour.execute("CREATE DATABASE d")


def create_logs_until_refused(account: Account) -> int:
    log_count = 0
    with account.connect() as connection, pytest.raises(
            pymysql.Error, match="1114.*share of the server's inodes"):
        while log_count < 2000:
            connection.query("CREATE DATABASE scratch")
            log_count += 1
            connection.query("DROP DATABASE scratch")
    return log_count


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_one_account_cannot_use_all_inodes(make_cluster):
    cluster = make_cluster(start=False, server_count=1)
    server = cluster.servers[0]
    with mount_small_file_system(server.data_directory, inode_count=2000):
        cluster.start()
        account, neighbour = cluster.create_account(), cluster.create_account()
        account.execute("CREATE DATABASE d")
        log_count = create_logs_until_refused(account)
        server.restart()
        account.execute("CREATE TABLE d.t (n INT)", "DROP DATABASE d")
        log_count += create_logs_until_refused(account)
        # A fifth of the 1,520 usable inodes, and 20 spare ones. The first refusal alone can come
        # earlier, because a tmpfs also counts the hard links of the archiver's snapshot.
        assert log_count <= 304 + 20
        neighbour.execute("CREATE DATABASE d")
        assert os.statvfs(server.data_directory).f_favail > 1000


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")
def test_server_starts_without_a_free_inode(make_cluster):
    cluster = make_cluster(start=False, server_count=2, copies=1)
    server = cluster.servers[0]
    with mount_small_file_system(server.data_directory, inode_count=4000):
        cluster.start()
        accounts = [cluster.create_account(server=server.name) for _ in range(2)]
        for account in accounts:
            account.execute("CREATE DATABASE d", "CREATE TABLE d.t SELECT 1 AS n")
        wait_until((server.data_directory / "reserve").exists)
        server.kill()
        filler_directory = server.data_directory / "filler"
        filler_directory.mkdir()
        for index in range(os.statvfs(filler_directory).f_favail):
            (filler_directory / str(index)).touch()

        server.start()
        assert [account.execute("SELECT n FROM d.t") for account in accounts] == [[(1,)]] * 2
        with pytest.raises(pymysql.Error, match="available_inodes"):
            accounts[0].execute("INSERT INTO d.t VALUES (2)")
        accounts[0].move_to("s1")
        shutil.rmtree(filler_directory)
        wait_until((server.data_directory / "reserve").exists)
        for account in accounts:
            account.execute("INSERT INTO d.t VALUES (2)")
