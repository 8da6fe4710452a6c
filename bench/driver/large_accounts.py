"""Accounts of incompressible rows, and the clients that update them during a move."""

import os
import threading
import time

from driver.move_conditions import OMITTED_AGE_SECONDS
from harness import Account, Cluster, wait_until
from harness.sql import query_rows

FILLER_ROW_BYTES = 500_000
# Each commit's start and end time.
Commits = list[tuple[float, float]]


def create_account(cluster: Cluster, name: str, server: str, row_sizes: list[int],
                   megabytes: int = 0) -> Account:
    """The first rows of shop.items have `row_sizes` bytes, and the others `megabytes` in all."""
    account = cluster.create_account(name, server)
    account.execute("CREATE DATABASE shop",
                    "CREATE TABLE shop.items (id INT PRIMARY KEY, version INT, payload LONGBLOB)")
    filler_sizes = [FILLER_ROW_BYTES] * (megabytes * 10**6 // FILLER_ROW_BYTES)
    with account.connect("shop") as connection:
        for row_id, size in enumerate(row_sizes + filler_sizes):
            payload = os.urandom(size).replace(b"\\", b"a").replace(b"'", b"b")
            connection.query(b"INSERT INTO items VALUES (%d, 0, _binary'%s')" % (row_id, payload))
    return account


def wait_until_archived(cluster: Cluster) -> None:
    """Returns once a copy omits all history so far."""
    wait_until(lambda: not any(server.read_metrics()["tenantdb_archive_lag_seconds"]
                               for server in cluster.servers), timeout=600)
    time.sleep(OMITTED_AGE_SECONDS)


def update_row(account: Account, row_id: int, delay: float, interval: float, commits: Commits,
               stop_event: threading.Event) -> None:
    """A late update postpones the next ones, so the offered rate never exceeds the given one."""
    with account.connect("shop") as connection:
        query = f"SELECT version FROM items WHERE id = {row_id}"
        (expected_version,), = query_rows(connection, query)
        start_time = time.monotonic() + delay
        while not stop_event.wait(max(0.0, start_time - time.monotonic())):
            begin_time = time.monotonic()
            query_rows(connection, f"UPDATE items SET version = version + 1 WHERE id = {row_id}")
            commits.append((begin_time, time.monotonic()))
            expected_version += 1
            start_time = max(start_time + interval, time.monotonic())
        (version,), = query_rows(connection, query)
        assert version == expected_version, f"{row_id=} {version=} {expected_version=}"


def list_latencies_ms(commits: Commits, start_time: float, end_time: float) -> list[float]:
    return [1000 * (end - start) for start, end in commits if start_time <= end < end_time]


def count_role_changes(cluster: Cluster) -> float:
    metrics = [server.read_metrics() for server in cluster.servers]
    return sum(entry["tenantdb_failovers_total"] + entry["tenantdb_standby_removals_total"]
               for entry in metrics)
