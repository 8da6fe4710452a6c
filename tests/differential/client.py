"""The connections of one seed to one server."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import Optional

import pymysql
from pymysql.constants import CLIENT

from differential.outcome import Outcome, make_error_outcome, run_statement
from differential.prepared import execute_statement, prepare_statement, run_prepared
from differential.statement import Statement
from harness.sql import Connection, open_connection


@dataclass(frozen=True)
class Endpoint:
    """A login on a loopback port that may create databases."""

    port: int
    user: str
    password: str
    cluster_directory: Optional[Path] = None  # Of tenantdb.

    def connect(self, database: Optional[str] = None) -> Connection:
        return open_connection(self.port, self.user, self.password, database, conv={},
                               use_unicode=False, charset="utf8mb4",
                               client_flag=CLIENT.PS_MULTI_RESULTS)


class Client:
    """Creates `database`, and drops it on close(). `is_prepared` selects the binary protocol."""

    def __init__(self, endpoint: Endpoint, database: str, is_prepared: bool = False) -> None:
        self.endpoint = endpoint
        self.database = database
        self.is_prepared = is_prepared
        connection = endpoint.connect()
        connection.query(f"CREATE DATABASE {database}")
        connection.select_db(database)
        self._connections = {"": connection}
        self._statement_ids: dict[tuple[str, str], bytes] = {}

    def get_connection(self, session: str = "") -> Connection:
        if session not in self._connections:
            self._connections[session] = self.endpoint.connect(self.database)
        return self._connections[session]

    def run_statement(self, statement: Statement) -> Outcome:
        connection = self.get_connection(statement.session)
        try:
            if statement.login:
                endpoint = replace(self.endpoint, user=statement.login, password=statement.login)
                with endpoint.connect() as login_connection:
                    return run_statement(login_connection, statement.sql)
            if not statement.parameters:
                return self._run_sql(connection, statement.sql)
            key = (statement.session, statement.sql)
            if key not in self._statement_ids:
                self._statement_ids[key] = prepare_statement(connection, statement.sql)
            return execute_statement(connection, self._statement_ids[key], [*statement.parameters])
        except pymysql.Error as error:
            return make_error_outcome(error)

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()
        with self.endpoint.connect() as connection:
            connection.query(f"DROP DATABASE {self.database}")

    def _run_sql(self, connection: Connection, sql: str) -> Outcome:
        is_prepared = self.is_prepared and not sql.startswith(("PREPARE", "EXECUTE"))
        return (run_prepared if is_prepared else run_statement)(connection, sql)
