"""Memtables, also flushed ones that snapshots retain, count against limits.server_memory."""

from contextlib import ExitStack, suppress

import pymysql
import pytest

from harness import NO_ARCHIVE, query_rows, query_value, wait_until
from harness.isolation import read_memory_status

SERVER_MEMORY_BYTES = 256 << 20
READER_COUNT = 48
ACCOUNT_COUNT = 4  # Each stays within its own budget of 256 MiB for idle snapshots.
FLUSH_MEGABYTES = 16
INSERT_MEGABYTE = "INSERT INTO cache VALUES " + ", ".join(["(REPEAT('x', 100000))"] * 10)


def open_idle_transaction(connection):
    query_rows(connection, "BEGIN")
    query_rows(connection, "SELECT COUNT(*) FROM numbers")


def start_unread_select(connection):
    """The result exceeds the socket buffers, so the statement goes on running."""
    query_rows(connection, "SET net_write_timeout = 600")
    connection.query("SELECT REPEAT('x', 20000) FROM numbers", unbuffered=True)
    connection._result.unbuffered_active = False  # Closing the connection then reads no rows.


@pytest.mark.parametrize("start_reader", [open_idle_transaction, start_unread_select])
def test_readers_stay_within_the_memory_limit(make_cluster, start_reader):
    cluster = make_cluster(server_count=1, settings=NO_ARCHIVE | {
        "limits.server_memory": SERVER_MEMORY_BYTES, "change_log.budget": "32MiB",
        "storage.account_flush_size": FLUSH_MEGABYTES << 20, "storage.checkpoint_size": "32MiB"})
    accounts = [cluster.create_account() for _ in range(ACCOUNT_COUNT)]
    for account in accounts:
        account.execute("CREATE DATABASE d", "USE d", "CREATE TABLE cache (value LONGBLOB)",
                        "CREATE TABLE numbers (n INT)",
                        "INSERT INTO numbers VALUES " + ", ".join(["(1)"] * 5000))
    with ExitStack() as stack:
        for account in accounts * (READER_COUNT // ACCOUNT_COUNT):
            with suppress(pymysql.OperationalError):  # Refusing a reader also keeps the limit.
                start_reader(stack.enter_context(account.connect("d")))
            account.execute(*[INSERT_MEGABYTE] * (FLUSH_MEGABYTES + 2), database="d")
            assert read_memory_status(cluster.servers[0], "RssAnon") < SERVER_MEMORY_BYTES


def test_detached_snapshot_reads_its_rows(make_cluster):
    cluster = make_cluster(server_count=1, settings=NO_ARCHIVE | {
        "limits.server_memory": SERVER_MEMORY_BYTES, "storage.checkpoint_interval": "200ms",
        "storage.account_flush_size": FLUSH_MEGABYTES << 20})
    server, readers = cluster.servers[0], []
    with ExitStack() as stack:
        for _ in range(8):
            account = cluster.create_account()
            account.execute("CREATE DATABASE d", "CREATE TABLE d.cache (value LONGBLOB)")
            for index in range(4):
                account.execute(*[INSERT_MEGABYTE] * 3, database="d")
                reader = stack.enter_context(account.connect("d", autocommit=False))
                readers.append((reader, query_value(reader, "SELECT COUNT(*) FROM cache")))
                assert readers[-1][1] == 30 * (index + 1)
        wait_until(lambda: sum(
            server.read_metrics()[f'tenantdb_engine_memory_bytes{{use="{use}"}}']
            for use in ["memtables", "pinned_memtables"]) <= SERVER_MEMORY_BYTES // 16)
        for reader, row_count in readers:
            assert query_value(reader, "SELECT COUNT(LENGTH(value)) FROM cache") == row_count
    assert server.read_metrics()["tenantdb_memory_evictions_total"] == 0


def test_unflushed_commits_of_many_accounts_stay_within_the_memory_limit(make_cluster):
    cluster = make_cluster(server_count=1, settings=NO_ARCHIVE | {
        "limits.server_memory": SERVER_MEMORY_BYTES, "change_log.budget": "32MiB",
        "storage.checkpoint_interval": "10min"})
    for _ in range(10):
        account = cluster.create_account()
        account.execute("CREATE DATABASE d", "USE d", "CREATE TABLE cache (value LONGBLOB)",
                        *[INSERT_MEGABYTE] * 28)
        assert read_memory_status(cluster.servers[0], "RssAnon") < SERVER_MEMORY_BYTES
