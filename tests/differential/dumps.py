"""Dumps a database from both servers, loads each dump into both, and compares the four copies."""

import re
import subprocess
from contextlib import closing
from typing import Iterator

from differential.client import Client, Endpoint
from differential.outcome import Outcome, find_difference
from differential.statement import Statement

LOAD = Statement("load the dump", "dump")


def run_program(
    program: str, client: Client, standard_input: bytes = b""
) -> "subprocess.CompletedProcess[bytes]":
    endpoint = client.endpoint
    return subprocess.run(
        [program, "--no-defaults", "--skip-ssl", "--host=127.0.0.1", f"--port={endpoint.port}",
         f"--user={endpoint.user}", f"--password={endpoint.password}", client.database],
        input=standard_input, capture_output=True, check=False)


def create_dump(client: Client) -> bytes:
    """The views of the result have no definer, because the servers' logins differ."""
    result = run_program("mariadb-dump", client)
    if result.returncode != 0:
        raise RuntimeError(f"mariadb-dump failed on port {client.endpoint.port}: {result.stderr!r}")
    return result.stdout.replace(f"DEFINER=`{client.endpoint.user}`@`%`".encode(), b"")


def load_and_read_dump(endpoint: Endpoint, database: str, dump: bytes) -> dict[Statement, Outcome]:
    with closing(Client(endpoint, database)) as client:
        result = run_program("mariadb", client, dump)
        if result.returncode != 0:
            number, message = re.findall(rb"^ERROR (\d+)(.*)", result.stderr, re.MULTILINE)[-1]
            return {LOAD: Outcome(int(number), message.decode(errors="replace"))}
        statements = [Statement("SHOW FULL TABLES", "dump")]
        for name, kind in client.run_statement(statements[0]).rows:
            table = (name or b"").decode()
            statements.append(Statement(f"SELECT * FROM {table}", "dump"))
            if kind != b"VIEW":
                statements.append(Statement(f"SHOW CREATE TABLE {table}", "dump"))
        return {LOAD: Outcome()} | {query: client.run_statement(query) for query in statements}


def find_dump_differences(oracle: Client, subject: Client) -> Iterator[tuple[str, str]]:
    """Yields a step and its difference for each copy that is unlike MariaDB's copy of its dump."""
    database = f"{oracle.database}_copy"
    oracle_dump, subject_dump = create_dump(oracle), create_dump(subject)
    expected = load_and_read_dump(oracle.endpoint, database, oracle_dump)
    for direction, endpoint, dump in (
        ("tenantdb to tenantdb", subject.endpoint, subject_dump),
        ("tenantdb to MariaDB", oracle.endpoint, subject_dump),
        ("MariaDB to tenantdb", subject.endpoint, oracle_dump),
    ):
        actual = load_and_read_dump(endpoint, database, dump)
        for statement, outcome in expected.items():
            if description := find_difference(statement, outcome, actual[statement]):
                yield f"dump from {direction}: {statement.sql}", description
                break
