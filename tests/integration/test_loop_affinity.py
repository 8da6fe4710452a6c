"""Connections keep their sessions when they leave a saturated event loop."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from pymysql.constants import COMMAND, SERVER_STATUS

from harness import Account, Cluster, Connection, query_rows, wait_until

# Pipelining saturates a loop. A query this short stays on it in any build, whereas a longer one
# would continue on a worker thread in a slow build.
QUERY = b"DO @query_count := @query_count + 1"
PIPELINE_DEPTH = 2000
REQUEST = (len(QUERY) + 1).to_bytes(4, "little") + bytes([COMMAND.COM_QUERY]) + QUERY
OK_REPLY = bytes([7, 0, 0, 1, 0, 0, 0, SERVER_STATUS.SERVER_STATUS_AUTOCOMMIT, 0, 0, 0])


def run_pipelined_queries(connection: Connection) -> None:
    """Keeps two batches of queries in flight for a second."""
    query_rows(connection, "SET @query_count = 0")
    deadline = time.monotonic() + 1
    connection._write_bytes(REQUEST * PIPELINE_DEPTH)
    for batch_count in itertools.count(1):
        is_last = time.monotonic() >= deadline
        if not is_last:
            connection._write_bytes(REQUEST * PIPELINE_DEPTH)
        assert connection._read_bytes(len(OK_REPLY) * PIPELINE_DEPTH) == OK_REPLY * PIPELINE_DEPTH
        if is_last:
            break
    assert query_rows(connection, "SELECT @query_count") == [(batch_count * PIPELINE_DEPTH,)]


def test_migrated_connection_keeps_its_session(cluster: Cluster, account: Account) -> None:
    connections = [account.connect() for _ in range(3)]
    for index, connection in enumerate(connections):
        query_rows(connection, f"SET @own_index = {index}, @lock = GET_LOCK('lock{index}', 0)")
    owner = cluster.get_server(account.get_owner())
    # The server has two loops, so one of these pairs shares a loop.
    pairs = itertools.cycle(itertools.combinations(connections, 2))

    def load_next_pair() -> bool:
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(run_pipelined_queries, next(pairs)))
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
