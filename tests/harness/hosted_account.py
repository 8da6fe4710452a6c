"""A customer on a shared MariaDB server, and the command that imports it."""

import json
import os
import subprocess
import uuid
from typing import Any, Optional

from harness.cluster import Cluster
from harness.commands import make_command
from harness.mariadb import MariaDb
from harness.sql import Connection, open_connection, query_rows

BINLOG_OPTIONS = ("--log-bin=binlog", "--binlog-format=ROW", "--server-id=1")
# A skipped login that has one of them blocks an import.
DDL_PRIVILEGES = ("CREATE, DROP, ALTER, TRIGGER, INDEX, EVENT, CREATE VIEW, CREATE ROUTINE, "
                  "ALTER ROUTINE, EXECUTE")


class HostedAccount:
    """Its databases are NAME_0, NAME_1 and so on, and its login is NAME_web."""

    password = "web-password"

    def __init__(self, source: MariaDb, database_count: int = 1) -> None:
        self.source = source
        self.name = f"c{uuid.uuid4().hex[:8]}"
        self.login = f"{self.name}_web"
        self.databases = [f"{self.name}_{index}" for index in range(database_count)]
        self.create_login_and_databases()

    def create_login_and_databases(self) -> None:
        with self.source.connect() as connection:
            query_rows(connection, f"CREATE USER {self.login} IDENTIFIED BY '{self.password}'")
            query_rows(connection, f"GRANT ALL ON `{self.name}\\_%`.* TO {self.login}")
            for database in self.databases:
                query_rows(connection, f"CREATE DATABASE {database}")

    def connect(self, port: Optional[int] = None, **options: Any) -> Connection:
        """Logs in as the application, by default at the source."""
        return open_connection(
            port or self.source.port, self.login, self.password, self.databases[0], **options)

    def execute(self, *statements: str, port: Optional[int] = None) -> list[Any]:
        """Runs `statements` as the application, and returns the rows of the last."""
        with self.connect(port) as connection:
            return [query_rows(connection, statement) for statement in statements][-1]

    def execute_as_administrator(self, *statements: str) -> list[Any]:
        with self.source.connect(self.databases[0]) as connection:
            return [query_rows(connection, statement) for statement in statements][-1]

    def start_import(
        self, cluster: Cluster, *arguments: object, port: Optional[int] = None
    ) -> "subprocess.Popen[str]":
        """`port` is that of a proxy for the source."""
        return start_import_command(
            self.source, "--cluster", cluster.directory, self.name, "--databases", *self.databases,
            *arguments, port=port)

    def run_import(self, cluster: Cluster, *arguments: object, port: Optional[int] = None) -> Any:
        return read_import_result(self.start_import(cluster, *arguments, port=port))


def start_import_command(
    source: MariaDb, *arguments: object, port: Optional[int] = None, user: Optional[str] = None
) -> "subprocess.Popen[str]":
    url = f"mysql://{user or source.user}@127.0.0.1:{port or source.port}"
    has_tls_option = any(str(text).startswith(("--ssl-mode", "--source-ca")) for text in arguments)
    tls_arguments = [] if has_tls_option else ["--ssl-mode=disabled"]
    return subprocess.Popen(
        make_command("import", "--json", "--from", url, *arguments, *tls_arguments), text=True,
        env=os.environ | {"MYSQL_PWD": source.password}, stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def read_import_result(command: "subprocess.Popen[str]", expected_exit_code: int = 0) -> Any:
    """Returns the command's JSON output, or else the message of its error."""
    output, errors = command.communicate()
    assert command.returncode == expected_exit_code, errors + output
    return json.loads(output) if output else json.loads(errors.splitlines()[-1])["error"]["message"]
