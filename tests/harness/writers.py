"""Clients that write through a gateway while a test restarts processes."""

import threading
from contextlib import contextmanager
from typing import Iterator, Sequence

from harness.background import run_in_background
from harness.cluster import Account, Cluster
from harness.sql import query_rows, query_value


def create_counter_account(cluster: Cluster, server: str, *arguments: str) -> Account:
    """`arguments` are further options of `account create`."""
    name = f"site{len(cluster.run_json('account', 'list')['accounts'])}"
    cluster.run("account", "create", name, "--server", server, *arguments, stdin="test-password")
    account = Account(cluster, name, "test-password")
    account.execute(
        "CREATE DATABASE site", "CREATE TABLE site.counter (id INT PRIMARY KEY, value INT)",
        "INSERT INTO site.counter VALUES (1, 0)")
    return account


@contextmanager
def keep_counting(accounts: Sequence[Account], gateway: str = "g0") -> Iterator[None]:
    """Raises the first client error, or an AssertionError for a lost or repeated increment."""
    def count(stop_event: threading.Event) -> None:
        connections = [account.connect("site", gateway, autocommit=True) for account in accounts]
        expected_values = [query_value(link, "SELECT value FROM counter") for link in connections]
        while not stop_event.wait(0.01):
            for index, connection in enumerate(connections):
                query_rows(connection, "UPDATE counter SET value = value + 1")
                expected_values[index] += 1
                value = query_value(connection, "SELECT value FROM counter")
                assert value == expected_values[index]

    with run_in_background(count):
        yield
