"""Puts triggers on every table that log each row event, and compares the log after each write."""

import re
from dataclasses import replace
from itertools import product
from typing import Iterator

from differential.client import Client
from differential.statement import Statement

CATEGORY = "audit"
TABLE_DEFINITION = re.compile(r"(CREATE( OR REPLACE)?|ALTER|RENAME) TABLE")
ROW_NAMES = {"INSERT": ("NEW",), "UPDATE": ("OLD", "NEW"), "DELETE": ("OLD",)}
COLUMN_QUERY = (
    "SELECT table_name, column_name FROM information_schema.columns "
    "WHERE table_schema = DATABASE() AND table_name <> 'audit_log' AND table_name IN "
    "(SELECT table_name FROM information_schema.tables "
    "WHERE table_schema = DATABASE() AND table_type = 'BASE TABLE') "
    "ORDER BY table_name, ordinal_position")


def read_columns(client: Client) -> dict[str, list[str]]:
    columns: dict[str, list[str]] = {}
    for table, column in client.run_statement(Statement(COLUMN_QUERY, CATEGORY)).rows:
        columns.setdefault((table or b"").decode(), []).append((column or b"").decode())
    return columns


def generate_triggers(table: str, columns: list[str], session: str) -> Iterator[Statement]:
    for timing, event in product(("BEFORE", "AFTER"), ROW_NAMES):
        values = ", ".join(f"QUOTE(CAST({row}.`{column}` AS BINARY))"
                           for row in ROW_NAMES[event] for column in columns)
        name = f"{table}_{timing}_{event}".lower()
        yield Statement(
            f"CREATE OR REPLACE TRIGGER {name} {timing} {event} ON {table} FOR EACH ROW "
            f"INSERT INTO audit_log VALUES (CONCAT_WS(',', '{name}', {values}))",
            CATEGORY, session=session)


def add_audit(statements: Iterator[Statement], oracle: Client) -> Iterator[Statement]:
    """The caller must run each statement on `oracle` before it requests the next one."""
    yield Statement("CREATE TABLE audit_log (entry LONGBLOB)", CATEGORY)
    audited_columns: dict[str, list[str]] = {}
    for statement in statements:
        # After a BEFORE trigger, MariaDB's UPDATE of a join stores 0 for NULL even in strict mode.
        if statement.category == "join write" and "= NULL WHERE" in statement.sql:
            continue
        audit_checks = tuple(Statement(sql, CATEGORY, session=statement.session)
                             for sql in ("SELECT entry FROM audit_log", "DELETE FROM audit_log"))
        yield replace(statement, checks=statement.checks and statement.checks + audit_checks)
        if TABLE_DEFINITION.match(statement.sql):
            current_columns = read_columns(oracle)
            for table, columns in current_columns.items():
                if columns != audited_columns.get(table):
                    yield from generate_triggers(table, columns, statement.session)
            audited_columns = current_columns
