"""Connections keep their sessions when they leave a saturated event loop."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Account, Cluster, Connection, query_rows, query_value, wait_until

ROW_COUNT = 100
SLOW_QUERY = "SELECT SUM(a.id + b.id + c.id > 0) FROM numbers a, numbers b, numbers c"


def run_slow_queries(connection: Connection) -> None:
    deadline = time.monotonic() + 1
    while time.monotonic() < deadline:
        assert query_value(connection, SLOW_QUERY) == ROW_COUNT**3


def test_migrated_connection_keeps_its_session(cluster: Cluster, account: Account) -> None:
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.numbers (id INT PRIMARY KEY)",
        "INSERT INTO shop.numbers VALUES " + ",".join(f"({n + 1})" for n in range(ROW_COUNT)),
    )
    connections = [account.connect("shop") for _ in range(3)]
    for index, connection in enumerate(connections):
        query_rows(connection, f"SET @own_index = {index}, @lock = GET_LOCK('lock{index}', 0)")
    owner = cluster.get_server(account.get_owner())
    # The server has two loops, so one of these pairs shares a loop.
    pairs = itertools.cycle(itertools.combinations(connections, 2))

    def load_next_pair() -> bool:
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(run_slow_queries, next(pairs)))
        return owner.read_metrics()["tenantdb_connection_migrations_total"] > 0

    wait_until(load_next_pair, "a connection has migrated")
    for index, connection in enumerate(connections):
        assert query_rows(
            connection, f"SELECT @own_index, IS_USED_LOCK('lock{index}') = CONNECTION_ID()"
        ) == [(index, 1)]
        connection.close()
    wait_until(
        lambda: account.execute("SELECT GET_LOCK('lock0', 0) + GET_LOCK('lock1', 0)"
                                " + GET_LOCK('lock2', 0)") == [(3,)],
        "the closed connections have released their locks",
    )
