"""Checks the final state of a seed with CHECK TABLE and `tenantdb verify`."""

from typing import Iterator

from differential.client import Client
from harness import query_rows, run_tenantdb


def find_integrity_errors(subject: Client) -> Iterator[tuple[str, str]]:
    """Yields each failed step and its message."""
    connection = subject.get_connection()
    for name, kind in query_rows(connection, "SHOW FULL TABLES"):
        statement = f"CHECK TABLE {name.decode()}"
        for *_, message in query_rows(connection, statement) if kind != b"VIEW" else ():
            if message != b"OK":
                yield statement, message.decode()
    endpoint = subject.endpoint
    result = run_tenantdb("--cluster", endpoint.cluster_directory, "verify", endpoint.user,
                          check=False)
    if result.returncode != 0:
        yield "verify", result.stdout + result.stderr
