"""Further clients for combined faults: large state, partly read results, DDL and logins."""

import struct
import time
from typing import Any

import pymysql

from harness import Account, query_rows, query_value
from harness.sql import open_connection
from histories.clients import BinaryClient, Client, check_reply, convert_socket_errors
from histories.record import ACCESS_DENIED, GATEWAY, Operation

PACKET_HEADER_BYTES = 4
PAGE_COUNT = 20
OPEN_CURSOR = b"\1\1\0\0\0"  # Read-only, one iteration.
LAST_ROW_SENT = 0x80


class ExtendedClient(Client):
    def run_bulk(self, operation: Operation) -> None:
        """Replaces a table's rows in a spilled transaction, and stores their checksum elsewhere."""
        table = f"archive.bulk_{self.member}"
        checksum_query = f"SELECT COALESCE(SUM(CRC32(CONCAT(id, body))), 0) FROM {table}"
        self._execute("BEGIN")
        operation.replies["stored checksum"] = (self._query(
            f"SELECT COALESCE((SELECT value FROM bulk WHERE token LIKE '{self.member}-%'"
            " ORDER BY id DESC LIMIT 1), 0)"
        ), self._query(checksum_query))
        self._execute(f"DELETE FROM {table}")
        for _ in range(3):
            self._execute(f"INSERT INTO {table} (body) SELECT REPEAT(MD5(RAND()), 100)"
                          " FROM archive.numbers a, archive.numbers b")
            self._pause(0.1)
        checksum = self._query(checksum_query)
        self._execute("SAVEPOINT filled", f"UPDATE {table} SET body = REVERSE(body) WHERE id % 2")
        self._pause(0.3)
        self._execute("ROLLBACK TO filled")
        operation.replies["checksum"] = (checksum, self._query(checksum_query))
        self._insert_row(operation, int(checksum))
        self._pause(0.3)
        if self._random.random() < 0.6:
            self._execute("ROLLBACK")
        else:
            self._commit(operation)

    def run_new_connection(self, operation: Operation) -> None:
        self._insert_row(operation, 0, autocommit=True)
        self._close_session()

    def run_latest_read(self, operation: Operation) -> None:
        operation.read_time = time.monotonic()
        operation.transfer_count = self._query("SELECT COUNT(*) FROM transfer")

    def run_streamed_result(self, operation: Operation) -> None:
        """The result exceeds the socket buffers, so most faults interrupt it."""
        rows, connection = [], self._connection

        def read_bytes(byte_count: int) -> bytes:
            operation.ends_inside_row = byte_count > PACKET_HEADER_BYTES
            return pymysql.Connection._read_bytes(connection, byte_count)

        connection._read_bytes = read_bytes
        with connection.cursor(pymysql.cursors.SSCursor) as cursor:
            cursor.execute("SELECT p.id * 3 + n.id, version, body"
                           " FROM archive.pages p, archive.numbers n WHERE n.id < 3")
            try:
                for row_id, version, body in cursor:
                    rows.append((row_id, version, body.count(b"x")))
                    self._pause(0.03)
            finally:  # Otherwise PyMySQL waits for further rows after an error.
                cursor._result.unbuffered_active = False
        operation.replies["rows"] = (
            [(row_id, rows[0][1], 1 << 18) for row_id in range(3 * PAGE_COUNT)], sorted(rows)
        )

    def run_schema_steps(self, operation: Operation) -> None:
        """Each statement fails or changes the result if it is skipped or takes effect twice."""
        name = operation.token.replace("-", "_")
        self._execute(
            f"CREATE DATABASE {name}",
            f"CREATE TABLE {name}.a (id INT PRIMARY KEY) SELECT id FROM archive.numbers",
            f"CREATE TABLE {name}.b LIKE {name}.a",
            f"ALTER TABLE {name}.a MODIFY id BIGINT, ADD extra INT DEFAULT 2, ADD KEY (extra)",
            f"RENAME TABLE {name}.a TO {name}.c, {name}.b TO {name}.a, {name}.c TO {name}.b",
            f"UPDATE {name}.b SET extra = extra + 1",
            f"ALTER TABLE {name}.b ADD UNIQUE (extra, id)",
        )
        operation.replies["sum"] = (3 * PAGE_COUNT, self._query(f"SELECT SUM(extra) FROM {name}.b"))
        operation.replies["index columns"] = (
            4, len(query_rows(self._connection, f"SHOW INDEX FROM {name}.b"))
        )
        self._execute(f"DROP TABLE {name}.a, {name}.b", f"DROP DATABASE {name}")
        self._pause(0.2)

    def run_login(self, operation: Operation) -> None:
        name = operation.token
        self._execute(f"CREATE USER '{name}' IDENTIFIED BY 'first'")
        operation.replies["created"] = (True, self._can_log_in(name, "first"))
        self._execute(f"ALTER USER '{name}' IDENTIFIED BY 'second'")
        operation.replies["former password"] = (False, self._can_log_in(name, "first"))
        self._execute(f"DROP USER '{name}'")
        operation.replies["dropped"] = (False, self._can_log_in(name, "second"))

    def _can_log_in(self, name: str, password: str) -> bool:
        port = self._account.cluster.get_member(self.member).sql_port
        try:
            with open_connection(port, name, password) as connection:
                return bool(query_value(connection, "SELECT 1"))
        except pymysql.OperationalError as error:
            if error.args[0] != ACCESS_DENIED:
                raise
            return False


class CursorClient(BinaryClient):
    def run_cursor(self, operation: Operation) -> None:
        """The rows of the transfers and of the balance must add up to 0."""
        connection: Any = self._connection
        operation.read_time = time.monotonic()
        with convert_socket_errors():
            statement_id = check_reply(connection.run_command(
                b"\x16SELECT value FROM transfer UNION ALL SELECT amount FROM balance"
            ))[1:5]
            self._read_packets()
            connection.send_command(b"\x17" + statement_id + OPEN_CURSOR)
            _, flags = self._read_packets()
            values = []
            while not flags & LAST_ROW_SENT:
                self._pause()
                connection.send_command(b"\x1c" + statement_id + struct.pack("<I", 100))
                rows, flags = self._read_packets()
                values += [struct.unpack_from("<q", row, 2)[0] for row in rows]
            connection.send_command(b"\x19" + statement_id)
        operation.replies["sum"], operation.transfer_count = (0, sum(values)), len(values) - 1

    def _read_packets(self) -> tuple[list[bytes], int]:
        """Returns the packets before the next EOF packet, and its status flags."""
        packets = []
        while (packet := check_reply(self._connection.read_packet()))[0] != 0xFE:
            packets.append(packet)
        return packets, packet[3]


def create_extended_clients(account: Account) -> list[Client]:
    """Also creates their tables."""
    members = [GATEWAY, *(server.name for server in account.cluster.servers)]
    account.execute(
        "CREATE TABLE archive.numbers (id INT PRIMARY KEY) SELECT id FROM archive.pages",
        *(f"CREATE TABLE archive.bulk_{member} (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT)"
          for member in members[:2]),
    )
    placements = [
        *((member, "bulk") for member in members[:2]),
        *((member, "latest_read") for member in members),
        *((GATEWAY, kind)
          for kind in ["new_connection", "streamed_result", "schema_steps", "login"]),
    ]
    return [
        *(ExtendedClient(account, member, kind) for member, kind in placements),
        CursorClient(account, GATEWAY, "cursor"),
    ]
