"""Disk space that no budget counts must not fail other accounts' commits, or deletions."""

import os
import time
from contextlib import ExitStack, contextmanager, suppress

import pymysql
import pytest
from pymysql.constants import COMMAND

from harness import NO_ARCHIVE, query_rows, wait_until
from harness.shop import ROLLED_BACK, wait_for_standby
from harness.sql import get_error_number
from test_disk_budget import MIB, mount_small_file_system

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")

DISK_FULL = 1021
DISK_BYTES = 96 * MIB
ROW_BYTES = 100_000
SETTINGS = {"storage.wal_segment_size": "1MiB", "change_log.segment_size": "1MiB",
            "storage.min_free_space": "8MiB"}
# A checkpoint frees the space that is kept for it, which ends a transient refusal.
REFUSAL_TIMEOUT = 3


@contextmanager
def start_with_small_disk(cluster, server):
    with mount_small_file_system(server.data_directory, DISK_BYTES):
        try:
            cluster.start()
            yield
        finally:
            cluster.stop(force=True)


def create_writer(cluster, server="s0"):
    """Returns a new account with the table `files`, and a connection to it."""
    account = cluster.create_account(server=server)
    account.execute(
        "CREATE DATABASE d",
        "CREATE TABLE d.files (id INT AUTO_INCREMENT PRIMARY KEY, version INT, body LONGBLOB)")
    return account, account.connect("d")


def try_commit(connection, statement):
    """Returns False if `statement` gets DISK_FULL for REFUSAL_TIMEOUT seconds."""
    deadline = time.monotonic() + REFUSAL_TIMEOUT
    while True:
        try:
            query_rows(connection, statement)
            return True
        except pymysql.Error as error:
            if error.args[0] != DISK_FULL:
                raise
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.05)


def try_insert_rows(connection, row_count):
    """Inserts incompressible rows of ROW_BYTES, one in each commit."""
    return all(
        try_commit(connection, f"INSERT INTO files VALUES (0, 0, x'{os.urandom(ROW_BYTES).hex()}')")
        for _ in range(row_count))


def require_rows(connection, row_count):
    if not try_insert_rows(connection, row_count):
        raise RuntimeError(f"the disk is full before the test has begun: {row_count=}")


@pytest.mark.parametrize("is_statement_running", [False, True])
def test_open_snapshots_leave_space_for_a_neighbour(make_cluster, is_statement_running):
    cluster = make_cluster(start=False, server_count=1, settings=SETTINGS | NO_ARCHIVE | {
        "storage.min_staged_size": "1MiB", "change_log.budget": "8MiB"})
    with start_with_small_disk(cluster, cluster.servers[0]), ExitStack() as stack:
        account, writer = create_writer(cluster)
        _, neighbour = create_writer(cluster)
        cluster.run("account", "limits", account.name, "--storage", "4MiB")
        require_rows(writer, 20)
        readers = []
        for _ in range(DISK_BYTES // (20 * ROW_BYTES)):
            reader = stack.enter_context(account.connect("d", autocommit=False))
            readers.append(reader)
            with suppress(pymysql.OperationalError):  # This account's statements may be refused.
                query_rows(reader, "SELECT version FROM files WHERE id = 1")
            if is_statement_running:
                reader._execute_command(COMMAND.COM_QUERY, "SELECT SLEEP(600) FROM files LIMIT 1")
            if not try_commit(writer, "UPDATE files SET version = version + 1"):
                break
        assert try_insert_rows(neighbour, DISK_BYTES // 4 // ROW_BYTES)
        if not is_statement_running:
            statement = "SELECT SUM(version + LENGTH(body)) FROM files"
            assert get_error_number(readers[1], statement) == ROLLED_BACK
            assert get_error_number(readers[1], statement) is None


def test_unread_log_show_leaves_space_for_a_neighbour(make_cluster):
    cluster = make_cluster(start=False, server_count=1, settings=SETTINGS | NO_ARCHIVE | {
        "change_log.budget": "16MiB"})
    with start_with_small_disk(cluster, cluster.servers[0]):
        account, writer = create_writer(cluster)
        _, neighbour = create_writer(cluster)
        require_rows(writer, 100)  # Their output exceeds the socket buffers.
        reader = cluster.spawn("log", "show", f"{account.name}/d")
        assert reader.stdout.read(1)
        for _ in range(DISK_BYTES // ROW_BYTES // 2):  # Each record has both images of the row.
            if not try_commit(writer, "UPDATE files SET version = version + 1 WHERE id = 1"):
                break
        assert try_insert_rows(neighbour, DISK_BYTES // 8 // ROW_BYTES)


def test_witness_log_leaves_space_for_the_servers_own_accounts(make_cluster):
    cluster = make_cluster(start=False, settings=SETTINGS | {
        "replication.rebuild_delay": "10min", "archive.upload_interval": "100ms",
        "change_log.budget": "16MiB"})
    _, standby, witness = cluster.servers
    with start_with_small_disk(cluster, witness):
        cluster.run("drain", witness.name)
        account, writer = create_writer(cluster)
        require_rows(writer, 1)
        wait_for_standby(account)
        cluster.run("drain", witness.name, "--cancel")
        _, neighbour = create_writer(cluster, witness.name)
        standby.kill()

        def has_witness():
            query_rows(writer, "UPDATE files SET version = version + 1")
            return account.get_status()["witness"] == witness.name

        wait_until(has_witness, f"{witness.name} is the witness")
        # Each record has both images of the row.
        for _ in range(DISK_BYTES // ROW_BYTES):
            query_rows(writer, f"UPDATE files SET body = x'{os.urandom(ROW_BYTES).hex()}'")
            assert get_error_number(neighbour, "INSERT INTO files VALUES ()") != DISK_FULL
        assert not account.get_status()["commits_alone"]


@pytest.mark.parametrize("are_accounts_closed", [False, True])
def test_flush_of_small_tails_leaves_the_margin_to_deletions(make_cluster, are_accounts_closed):
    cluster = make_cluster(start=False, server_count=1, settings=SETTINGS | NO_ARCHIVE | {
        "storage.min_free_space": "2MiB"})
    server = cluster.servers[0]
    with start_with_small_disk(cluster, server):
        account, writer = create_writer(cluster)
        cluster.run("account", "limits", account.name, "--storage", "unlimited")
        # The change log of each database takes a block of 4 KiB at its first flush.
        for _ in range(40):
            cluster.create_account().execute(*(f"CREATE DATABASE d{index}" for index in range(40)))
        if are_accounts_closed:
            server.kill()
            server.start()
            writer = account.connect("d")
        try_insert_rows(writer, DISK_BYTES // ROW_BYTES)
        server.terminate()
        server.start()
        with account.connect("d") as connection:
            assert try_commit(connection, "DELETE FROM files LIMIT 1")
