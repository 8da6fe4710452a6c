"""What real accounts do besides small writes. Each load checks its own results."""

import random
import subprocess
from abc import ABC, abstractmethod

from harness.load import PASSWORD
from harness.sql import Connection, query_rows, query_value

ROWS_PER_INSERT = 8000  # About 1 MB, as in a dump.
ROW_COLUMNS = "(id INT AUTO_INCREMENT PRIMARY KEY, number INT, payload VARCHAR(100), KEY (number))"


def insert_rows(connection: Connection, table: str, row_count: int) -> None:
    rows = [f"({random.getrandbits(24)},'{random.randbytes(50).hex()}')"
            for _ in range(ROWS_PER_INSERT)]
    for first_row in range(0, row_count, ROWS_PER_INSERT):
        values = ",".join(rows[:row_count - first_row])
        query_rows(connection, f"INSERT INTO {table} (number, payload) VALUES {values}")


def check_value(connection: Connection, statement: str, expected: int) -> None:
    actual = query_value(connection, statement)
    assert actual == expected, f"{statement=} {actual=} {expected=}"


class HeavyLoad(ABC):
    """Uses a table of its own, so that no load waits for another's locks."""

    full_size: int  # In rows, or for the large row in bytes.

    def __init__(self, table: str, scale: float) -> None:
        self.table = table
        self.size = max(1, round(self.full_size * scale))

    def create_table(self, connection: Connection) -> None:
        query_rows(connection, f"CREATE TABLE {self.table} {ROW_COLUMNS}")
        insert_rows(connection, self.table, self.size)

    @abstractmethod
    def run_cycle(self, connection: Connection) -> None:
        pass


class Import(HeavyLoad):
    """Loads half of the table in autocommit statements, and half in one transaction."""

    full_size = 200_000

    def run_cycle(self, connection: Connection) -> None:
        query_rows(connection, f"TRUNCATE {self.table}")
        insert_rows(connection, self.table, self.size)
        connection.begin()
        insert_rows(connection, self.table, self.size)
        connection.commit()
        check_value(connection, f"SELECT COUNT(*) FROM {self.table}", 2 * self.size)


class Update(HeavyLoad):
    full_size = 1_000_000

    def run_cycle(self, connection: Connection) -> None:
        ((total, row_count),) = query_rows(
            connection, f"SELECT SUM(number), COUNT(*) FROM {self.table}"
        )
        query_rows(connection, f"UPDATE {self.table} SET number = number + 1")
        check_value(connection, f"SELECT SUM(number) FROM {self.table}", total + row_count)


class LargeRow(Update):
    full_size = 60_000_000

    def create_table(self, connection: Connection) -> None:
        query_rows(connection,
                   f"CREATE TABLE {self.table} (id INT PRIMARY KEY, number INT, payload LONGBLOB)")
        payload = random.randbytes(self.size // 2).hex()
        query_rows(connection, f"INSERT INTO {self.table} VALUES (1, 0, '{payload}')")


class SchemaChange(HeavyLoad):
    full_size = 300_000

    def run_cycle(self, connection: Connection) -> None:
        for change in ["ADD KEY IF NOT EXISTS by_payload (payload)", "MODIFY number BIGINT",
                       "DROP KEY by_payload", "MODIFY number INT"]:
            query_rows(connection, f"ALTER TABLE {self.table} {change}")
        check_value(connection, f"SELECT COUNT(*) FROM {self.table}", self.size)


class Dump(HeavyLoad):
    full_size = 1_000_000

    def run_cycle(self, connection: Connection) -> None:
        ((user, database),) = query_rows(
            connection, "SELECT SUBSTRING_INDEX(USER(), '@', 1), DATABASE()"
        )
        dump = subprocess.check_output([
            "mariadb-dump", "--no-defaults", f"--host={connection.host}",
            f"--port={connection.port}", f"--user={user}", f"--password={PASSWORD}",
            "--single-transaction", "--compact", "--no-create-info", database, self.table,
        ])
        row_count = dump.count(b"')")
        assert row_count == self.size, f"{row_count=} expected={self.size}"


class TemporaryTable(HeavyLoad):
    full_size = 500_000

    def run_cycle(self, connection: Connection) -> None:
        query_rows(connection, f"CREATE TEMPORARY TABLE report SELECT * FROM {self.table}")
        query_rows(connection, "UPDATE report SET number = 2")
        check_value(connection, "SELECT SUM(number) FROM report", 2 * self.size)
        query_rows(connection, "DROP TEMPORARY TABLE report")


HEAVY_LOADS: dict[str, type[HeavyLoad]] = {
    "import": Import, "update": Update, "large_row": LargeRow, "ddl": SchemaChange, "dump": Dump,
    "temporary_table": TemporaryTable,
}
