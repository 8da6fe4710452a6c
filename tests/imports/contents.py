"""Reads an account on either side, independently of the import's own comparison."""

from collections import Counter
from contextlib import contextmanager
from typing import Any, Iterator, Optional

from harness import Cluster, MariaDb, query_rows, query_value
from harness.hosted_account import HostedAccount


def read_contents(account: HostedAccount, port: Optional[int] = None) -> dict[str, Any]:
    """Returns the rows and the counter of each table and view."""
    with account.connect(port, conv={}) if port else account.source.connect(conv={}) as connection:
        query_rows(connection, "SET time_zone = '+00:00'")
        return {
            f"{database}.{name}": (counter, Counter(query_rows(
                connection, f"SELECT * FROM {database}.`{name.replace('`', '``')}`")))
            for database in account.databases
            for name, counter in query_rows(
                connection, "SELECT table_name, auto_increment FROM information_schema.tables "
                f"WHERE table_schema = '{database}'")}


def assert_same_contents(account: HostedAccount, cluster: Cluster) -> None:
    expected = read_contents(account)
    actual = read_contents(account, cluster.servers[0].sql_port)
    assert expected and expected.keys() == actual.keys(), (expected.keys(), actual.keys())
    for name in expected:
        assert actual[name] == expected[name], f"{name}: {actual[name]} != {expected[name]}"[:4000]


@contextmanager
def override_globals(source: MariaDb, **settings: object) -> Iterator[None]:
    with source.connect() as connection:
        previous = {name: query_value(connection, f"SELECT @@global.{name}") for name in settings}
        try:
            for name, value in settings.items():
                query_rows(connection, f"SET GLOBAL {name} = %s", [value])
            yield
        finally:
            for name, value in previous.items():
                query_rows(connection, f"SET GLOBAL {name} = %s", [value])
