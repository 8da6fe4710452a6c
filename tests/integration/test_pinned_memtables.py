"""Memtables that snapshots retain after their flush count against limits.server_memory."""

from contextlib import ExitStack, suppress

import pymysql
import pytest

from harness import NO_ARCHIVE, query_rows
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


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/snapshots_pin_memtables_beyond_server_memory.md")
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
