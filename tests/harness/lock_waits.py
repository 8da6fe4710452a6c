"""Statements that wait for another connection's locks."""

from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

from harness.polling import wait_until
from harness.sql import Connection, query_rows
from harness.tenant import Tenant

# A statement that has run for this long is taken to wait for a lock.
BLOCKED_SECONDS = 0.3


def open_session(tenant: Tenant, *statements: str) -> Connection:
    """Returns a new connection that has run `statements`."""
    connection = tenant.connect()
    for statement in statements:
        query_rows(connection, statement)
    return connection


def start_blocked_statement(
    tenant: Tenant, connection: Connection, statement: str
) -> Future[list[Any]]:
    """Starts `statement`, and asserts that it reaches the server and does not end."""
    executor = ThreadPoolExecutor(1)
    future = executor.submit(query_rows, connection, statement)
    executor.shutdown(wait=False)
    process_query = (
        "SELECT 1 FROM information_schema.processlist"
        f" WHERE id = {connection.thread_id()} AND command = 'Query'"
    )
    wait_until(lambda: future.done() or tenant.execute(process_query), "the statement runs")
    wait([future], timeout=BLOCKED_SECONDS)
    assert not future.done(), f"no lock wait: statement={statement} rows={future.result()}"
    return future
