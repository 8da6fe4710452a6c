"""MariaDB's replication clients, pointed at an account."""

import re
import subprocess
from collections import Counter
from typing import Any

from pymysql.cursors import DictCursor

from harness import Account, Connection, MariaDb, query_rows, query_value, wait_until

SYSTEM_DATABASES = "('mysql', 'sys', 'information_schema', 'performance_schema')"
CATALOG_QUERIES = [
    "SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = %s",
    "SELECT table_name, ordinal_position, column_name, column_type, is_nullable, collation_name "
    "FROM information_schema.columns JOIN information_schema.tables "
    "USING (table_schema, table_name) WHERE table_schema = %s AND table_type = 'BASE TABLE'",
    "SELECT table_name, index_name, column_name, non_unique FROM information_schema.statistics "
    "WHERE table_schema = %s",
    "SELECT trigger_name, event_object_table, action_order, action_statement, definer, sql_mode "
    "FROM information_schema.triggers WHERE trigger_schema = %s",
    "SELECT routine_name, routine_definition, definer, sql_mode, routine_comment "
    "FROM information_schema.routines WHERE routine_schema = %s",
    "SELECT event_name, event_definition, interval_value FROM information_schema.events "
    "WHERE event_schema = %s",
]


def read_databases(connection: Connection, prefix: str) -> dict[str, Any]:
    """Returns the definitions and rows of the databases whose names start with `prefix`."""
    query_rows(connection, "SET time_zone = '+00:00'")
    contents = {}
    for (database,) in query_rows(connection, f"SHOW DATABASES LIKE '{prefix}%'"):
        for query in CATALOG_QUERIES:
            contents[f"{database}: {query}"] = Counter(query_rows(connection, query, [database]))
        for (name,) in query_rows(connection, f"SHOW TABLES FROM {database}"):
            contents[f"{database}.{name}"] = Counter(
                query_rows(connection, f"SELECT * FROM {database}.`{name}`"))
    return contents


def assert_same_databases(expected_side: Connection, actual_side: Connection, prefix: str) -> None:
    """Closes both connections, which must have been opened with conv={}."""
    with expected_side, actual_side:
        for connection in [expected_side, actual_side]:
            connection.encoders[str] = lambda text, _: f"'{text}'"  # type: ignore[attr-defined]
        expected = read_databases(expected_side, prefix)
        actual = read_databases(actual_side, prefix)
    assert expected and expected.keys() == actual.keys(), expected.keys() ^ actual.keys()
    for name in expected:
        assert actual[name] == expected[name], (
            f"{name}: extra={actual[name] - expected[name]} "
            f"missing={expected[name] - actual[name]}"[:4000])


def make_client_command(program: str, port: int, user: str, password: str) -> list[str]:
    return [program, "--no-defaults", "--host=127.0.0.1", f"--port={port}", f"--user={user}",
            f"--password={password}"]


def run_script(server: MariaDb, script: bytes) -> None:
    result = subprocess.run(
        [*make_client_command("mariadb", server.port, server.user, server.password),
         "--binary-mode", "--max-allowed-packet=1G"], input=script, capture_output=True)
    assert result.returncode == 0, result.stderr[-2000:]


def read_binlog_file_name(account: Account) -> str:
    return str(account.execute("SHOW MASTER STATUS")[0][0])


def get_first_file_name(account: Account) -> str:
    return re.sub(r"\d+$", "000001", read_binlog_file_name(account))


def run_mariadb_binlog(
    account: Account, *arguments: str, user: str = ""
) -> "subprocess.CompletedProcess[bytes]":
    port = account.cluster.get_server(account.get_owner()).sql_port
    return subprocess.run(
        [*make_client_command("mariadb-binlog", port, user or account.name, account.password),
         "--read-from-remote-server", *arguments], capture_output=True, timeout=120)


class Replica:
    """One replication connection of `server`. The account's databases start with its name."""

    def __init__(self, server: MariaDb, account: Account, port: int) -> None:
        self.server = server
        self.account = account
        self.port = port
        self.connection = server.connect()
        self.execute(f"SET default_master_connection = '{account.name}'")

    def execute(self, statement: str) -> None:
        query_rows(self.connection, statement)

    def start(self, position: str) -> None:
        self.execute(
            f"CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = {self.port}, "
            f"MASTER_USER = '{self.account.name}', MASTER_PASSWORD = '{self.account.password}', "
            f"MASTER_CONNECT_RETRY = 1, {position}")
        self.execute("START SLAVE")

    def start_at_file(self, file_name: str) -> None:
        self.start(f"MASTER_USE_GTID = no, MASTER_LOG_FILE = '{file_name}', MASTER_LOG_POS = 4")

    def start_at_gtid(self, gtid: str) -> None:
        self.execute(f"SET GLOBAL gtid_slave_pos = '{gtid}'")
        self.start("MASTER_USE_GTID = slave_pos")

    def get_status(self) -> dict[str, Any]:
        with self.connection.cursor(DictCursor) as cursor:
            cursor.execute("SHOW SLAVE STATUS")
            return dict(cursor.fetchone() or {})

    def wait_until_current(self) -> None:
        ((gtid,),) = self.account.execute("SELECT @@gtid_binlog_pos")

        def has_applied() -> bool:
            status = self.get_status()
            assert status["Last_SQL_Errno"] == 0, status["Last_SQL_Error"]
            assert status["Slave_IO_Running"] != "No", status["Last_IO_Error"]
            return not query_value(self.connection, f"SELECT MASTER_GTID_WAIT('{gtid}', 0.1)")

        wait_until(has_applied, f"the replica has applied gtid={gtid}", timeout=180)

    def assert_same_contents(self) -> None:
        self.wait_until_current()
        assert_same_databases(
            self.account.connect(conv={}), self.server.connect(conv={}), f"{self.account.name}_")

    def close(self) -> None:
        if self.get_status():
            self.execute("STOP SLAVE")
            self.execute("RESET SLAVE ALL")
        self.connection.close()
