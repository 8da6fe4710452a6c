"""A standby returns without the disk space for the commits that only the archive has."""

import os
import subprocess
import time

import pymysql
import pytest

from harness import query_rows, query_value, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")

SETTINGS = {"storage.wal_segment_size": "1MiB", "storage.min_free_space": "4MiB",
            "replication.max_witness_bytes": "4MiB", "replication.restore_delay": "3s",
            "replication.rebuild_delay": "1h"}
PREDECESSOR_FREE_BYTES = 20 << 20
ROW_COUNT = 500


@pytest.fixture
def small_disk_cluster(make_cluster):
    cluster = make_cluster(start=False, settings=SETTINGS)
    directory = cluster.servers[1].data_directory
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "small", directory], check=True)
    try:
        cluster.start()
        yield cluster
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def read_row_count(account):
    try:
        with account.connect("shop", "s2", read_timeout=3) as connection:
            return query_value(connection, "SELECT COUNT(*) FROM orders")
    except pymysql.MySQLError:
        return None


def lose_owner_after_log_release(cluster):
    owner, predecessor, _ = cluster.servers
    cluster.run("drain", "s2")
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY, payload MEDIUMBLOB)")
    wait_until(lambda: account.get_status()["standby"] == "s1")
    cluster.run("drain", "s2", "--cancel")
    time.sleep(2)
    predecessor.kill()
    disk = os.statvfs(predecessor.data_directory)
    with open(predecessor.data_directory / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - PREDECESSOR_FREE_BYTES)
    with account.connect("shop", "s0") as connection:
        for index in range(ROW_COUNT):
            query_rows(
                connection, f"INSERT INTO orders VALUES ({index}, x'{os.urandom(100_000).hex()}')")
    time.sleep(5)  # The owner releases the full log.
    assert cluster.run_json("account", "show", account.name, "--placement")["witness"] == "s2"
    owner.kill()
    predecessor.start()
    return account


def test_account_is_served_after_the_return_of_its_predecessor(small_disk_cluster):
    account = lose_owner_after_log_release(small_disk_cluster)
    wait_until(lambda: read_row_count(account) == ROW_COUNT, "a server has taken over", timeout=25)


def test_recovery_keeps_the_archived_commits_or_fails(small_disk_cluster):
    account = lose_owner_after_log_release(small_disk_cluster)
    time.sleep(15)
    small_disk_cluster.run(
        "account", "recover", account.name, "--server", "s1", "--accept-data-loss", check=False)
    (small_disk_cluster.servers[1].data_directory / "filler").unlink(missing_ok=True)
    wait_until(lambda: read_row_count(account) is not None, "the account is served")
    assert read_row_count(account) == ROW_COUNT


def test_recovery_fails_until_the_archived_commits_fit(small_disk_cluster):
    account = lose_owner_after_log_release(small_disk_cluster)
    _, predecessor, witness = small_disk_cluster.servers
    witness.restart()  # It then cannot take over.
    arguments = ["account", "recover", account.name, "--server", "s1", "--accept-data-loss"]
    result = small_disk_cluster.run(*arguments, check=False)
    assert result.returncode == 1 and "too little free space" in result.stderr
    (predecessor.data_directory / "filler").unlink()
    wait_until(lambda: small_disk_cluster.run(*arguments, check=False).returncode == 0)
    assert wait_until(lambda: read_row_count(account)) == ROW_COUNT
