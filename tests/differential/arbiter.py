"""Asks a MySQL server about the queries on which MariaDB and tenantdb differ."""

import getpass
import subprocess
from dataclasses import replace
from pathlib import Path
from typing import Callable

import pymysql

from differential.outcome import Outcome, find_difference, run_statement
from differential.statement import Statement
from harness.polling import wait_until
from harness.sql import Connection


class MySqlServer:
    """A private server that listens only on `socket_path`."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.socket_path = directory / "socket"
        command = [str(executable), "--no-defaults", f"--user={getpass.getuser()}",
                   f"--datadir={directory}", "--skip-log-bin"]
        subprocess.run([*command, "--initialize-insecure"], check=True, capture_output=True)
        self._process = subprocess.Popen(
            [*command, "--skip-networking", "--mysqlx=0", f"--socket={self.socket_path}"],
            stderr=subprocess.DEVNULL)
        try:
            wait_until(lambda: connect(self.socket_path), "MySQL accepts logins",
                       ignored=(pymysql.Error,)).close()
        except TimeoutError:
            self.close()
            raise

    def close(self) -> None:
        self._process.kill()
        self._process.wait()


def connect(socket_path: Path) -> Connection:
    return pymysql.connect(unix_socket=str(socket_path), user="root", conv={}, use_unicode=False,
                           charset="utf8mb4", autocommit=True)


def copy_table(source: Connection, target: Connection, name: str) -> None:
    """Copies columns and rows. Defaults and indexes do not affect a query's result."""
    definitions, expressions, formats = [], [], []
    for row in run_statement(source, f"SHOW FULL COLUMNS FROM {name}").rows:
        column, column_type, collation, nullable = ((value or b"").decode() for value in row[:4])
        definitions.append(f"{column} {column_type} {collation and 'COLLATE ' + collation} "
                           f"{'NULL' if nullable == 'YES' else 'NOT NULL'}")
        is_number = column_type.startswith(("bit", "year", "enum"))
        expressions.append(f"CAST({column} AS DOUBLE)" if column_type.startswith("float")
                           else f"{column} + 0" if is_number else column)
        introducer = "_binary" if "binary" in column_type or "blob" in column_type else "_utf8mb4"
        formats.append("" if is_number else introducer)
    target.query(f"CREATE TABLE {name} ({', '.join(definitions)})")
    for row in run_statement(source, f"SELECT {', '.join(expressions)} FROM {name}").rows:
        values = ("NULL" if value is None else f"{prefix} x'{value.hex()}'" if prefix
                  else value.decode() for prefix, value in zip(formats, row))
        target.query(f"INSERT IGNORE INTO {name} VALUES ({', '.join(values)})")


def run_on_copy(
    socket_path: Path, source: Connection, run: Callable[[Connection], Outcome]
) -> Outcome:
    """Calls `run` on a copy of the tables and settings that the session `source` sees."""
    database, time_zone, sql_mode = ((value or b"").decode() for value in run_statement(
        source, "SELECT DATABASE(), @@time_zone, @@sql_mode").rows[0])
    with connect(socket_path) as target:
        target.query(f"CREATE DATABASE {database}")
        target.select_db(database)
        target.query("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci, timestamp = 1700000000.25, "
                     f"sql_mode = 'ALLOW_INVALID_DATES', time_zone = '{time_zone}'")
        for (name,) in run_statement(source, "SHOW TABLES").rows:
            copy_table(source, target, (name or b"").decode())
        modes = (mode for mode in sql_mode.split(",") if mode != "NO_AUTO_CREATE_USER")
        target.query(f"SET sql_mode = '{','.join(modes)}'")
        outcome = run(target)
        target.query(f"DROP DATABASE {database}")
    return outcome


def has_same_answer(statement: Statement, reference: Outcome, outcome: Outcome) -> bool:
    """Compares errors and rows, because MySQL's result types are its own."""
    return not find_difference(statement, replace(
        reference, type_families=outcome.type_families, metadata=outcome.metadata), outcome)


def get_verdict(statement: Statement, mysql: Outcome, mariadb: Outcome, tenantdb: Outcome) -> str:
    if has_same_answer(statement, mysql, tenantdb):
        return "MySQL agrees with tenantdb"
    if has_same_answer(statement, mysql, mariadb):
        return "MySQL agrees with MariaDB"
    return "MySQL has a third answer"
