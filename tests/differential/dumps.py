"""Dumps a database from both servers, loads each dump into both, and compares the four copies."""

import re
import subprocess
from contextlib import closing
from typing import Iterator

from differential.client import Client, Endpoint
from differential.outcome import Outcome, find_difference
from differential.statement import Statement

LOAD = Statement("load the dump", "dump")
PROGRAM_QUERIES = [
    f"SELECT {columns}, sql_mode, character_set_client, collation_connection"
    f" FROM information_schema.{kind}s WHERE {kind}_schema = DATABASE()"
    for kind, columns in (
        ("routine", "routine_name, routine_definition, dtd_identifier, is_deterministic,"
                    " sql_data_access, security_type, routine_comment"),
        ("trigger", "trigger_name, event_object_table, event_manipulation, action_timing,"
                    " action_order, TRIM(action_statement)"),
        ("event", "event_name, event_definition, time_zone, execute_at, interval_value,"
                  " interval_field, starts, ends, status, on_completion, event_comment"))
] + ["SELECT specific_name, ordinal_position, parameter_mode, parameter_name, dtd_identifier"
     " FROM information_schema.parameters WHERE specific_schema = DATABASE()"]


def run_program(
    program: str, client: Client, standard_input: bytes = b"", options: tuple[str, ...] = ()
) -> "subprocess.CompletedProcess[bytes]":
    endpoint = client.endpoint
    return subprocess.run(
        [program, "--no-defaults", "--skip-ssl", "--host=127.0.0.1", f"--port={endpoint.port}",
         f"--user={endpoint.user}", f"--password={endpoint.password}", *options,
         client.database],
        input=standard_input, capture_output=True, check=False)


def create_dump(client: Client) -> bytes:
    """The result has no definer, because the servers' logins differ."""
    result = run_program("mariadb-dump", client, options=("--routines", "--events", "--triggers"))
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
        statements += [Statement(sql, "dump") for sql in PROGRAM_QUERIES]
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
