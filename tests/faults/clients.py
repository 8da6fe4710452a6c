"""Clients that record every request and reply."""

import itertools
import random
import threading
import time
from contextlib import suppress

import pymysql

from faults.history import COUNTER_COUNT, DATABASES, Operation, Outcome
from harness.load import PASSWORD
from harness.sql import query_rows, query_value

RETRY_DELAY_SECONDS = 0.02
PROGRAM_SCHEMA = [
    # It completes an event that has a counter but no value.
    """CREATE TRIGGER shop.complete_event BEFORE INSERT ON shop.events FOR EACH ROW
    IF NEW.counter IS NOT NULL AND NEW.value IS NULL THEN
        SET NEW.value = (SELECT value FROM counters WHERE id = NEW.counter);
        INSERT INTO ledger.events VALUES (NEW.token, NEW.counter, NEW.value);
    END IF""",
    """CREATE FUNCTION shop.increment(token VARCHAR(40), counter INT) RETURNS INT BEGIN
        UPDATE counters SET value = value + 1 WHERE id = counter;
        INSERT INTO events VALUES (token, counter, NULL);
        RETURN (SELECT value FROM counters WHERE id = counter);
    END""",
    """CREATE PROCEDURE shop.commit_increment(token VARCHAR(40), counter INT) BEGIN
        DECLARE new_value INT;
        START TRANSACTION;
        SET new_value = increment(token, counter);
        COMMIT;
        SELECT new_value;
    END""",
]


def connect_to_server(address: str, account: str, timeout: float = 15):
    host, _, port = address.rpartition(":")
    return pymysql.connect(
        host=host, port=int(port), user=account, password=PASSWORD, autocommit=True,
        connect_timeout=2, read_timeout=timeout, write_timeout=timeout,
    )


def create_schema(connection, archive_bytes: int) -> None:
    """The archive only makes copies take longer."""
    for database in DATABASES:
        query_rows(connection, f"CREATE DATABASE {database}")
        query_rows(
            connection,
            f"CREATE TABLE {database}.events (token VARCHAR(40) PRIMARY KEY, counter INT,"
            " value INT, KEY (counter, value))",
        )
    query_rows(connection, "CREATE TABLE shop.counters (id INT PRIMARY KEY, value INT NOT NULL)")
    for counter in range(COUNTER_COUNT):
        query_rows(connection, "INSERT INTO shop.counters VALUES (%s, 0)", counter)
    for statement in PROGRAM_SCHEMA:
        query_rows(connection, statement)
    query_rows(connection, "CREATE DATABASE archive")
    query_rows(connection, "CREATE TABLE archive.files (id INT PRIMARY KEY, payload MEDIUMBLOB)")
    for index in range(archive_bytes // 100_000):
        payload = random.randbytes(100_000).hex()
        query_rows(connection, f"INSERT INTO archive.files VALUES ({index}, x'{payload}')")


class Client:
    """Stays with one server, so that it keeps asking a former owner that is cut off."""

    def __init__(
        self, name: str, server: str, address: str, role: str, account: str, seed: str
    ) -> None:
        self._server = server
        self._address = address
        self._role = role
        self._account = account
        self._random = random.Random(seed)
        self._tokens = (f"{name}-{number}" for number in itertools.count())
        self._connection = None
        self.history: list[Operation] = []

    def run_until(self, stop_event) -> None:
        while not stop_event.is_set():
            operation = Operation(start=time.monotonic(), server=self._server, role=self._role)
            try:
                if self._connection is None:
                    self._connection = connect_to_server(self._address, self._account)
                operation.outcome = self._random.choice(ROLES[self._role])(self, operation)
            except Exception as error:  # A malformed reply must not end the thread unnoticed.
                self._record_error(operation, error)
            operation.end = time.monotonic()
            self.history.append(operation)
            if operation.error:
                time.sleep(RETRY_DELAY_SECONDS)
        self._close_connection()

    def insert_token(self, operation: Operation) -> Outcome:
        operation.token = next(self._tokens)
        operation.databases = (self._random.choice(DATABASES),)
        operation.is_committing = True
        self._execute(f"INSERT INTO {operation.databases[0]}.events (token) VALUES (%s)",
                      operation.token)
        return Outcome.OK

    def increment_counter(self, operation: Operation) -> Outcome:
        operation.token = next(self._tokens)
        operation.databases = DATABASES
        counter = self._random.randrange(COUNTER_COUNT)
        self._execute("BEGIN")
        self._execute("UPDATE shop.counters SET value = value + 1 WHERE id = %s", counter)
        value = query_value(
            self._connection, "SELECT value FROM shop.counters WHERE id = %s", counter
        )
        operation.counters = {counter: value}
        for database in DATABASES:
            self._execute(
                f"INSERT INTO {database}.events VALUES (%s, %s, %s)",
                (operation.token, counter, value),
            )
        if self._random.random() < 0.1:
            self._execute("ROLLBACK")
            return Outcome.FAILED
        operation.is_committing = True
        self._execute("COMMIT")
        return Outcome.OK

    def increment_in_program(self, operation: Operation) -> Outcome:
        operation.token = next(self._tokens)
        operation.databases = DATABASES
        operation.is_call = self._random.random() < 0.5
        operation.is_committing = True
        counter = self._random.randrange(COUNTER_COUNT)
        prefix = "CALL shop.commit_increment" if operation.is_call else "SELECT shop.increment"
        [(value,)] = self._execute(f"{prefix}(%s, %s)", (operation.token, counter))
        operation.counters = {counter: value}
        return Outcome.OK

    def read_counters(self, operation: Operation) -> Outcome:
        operation.counters = dict(self._execute("SELECT id, value FROM shop.counters"))
        return Outcome.OK

    def read_snapshot(self, operation: Operation) -> Outcome:
        counter = self._random.randrange(COUNTER_COUNT)
        self._execute("BEGIN")
        self.read_counters(operation)
        time.sleep(0.005)  # Leaves time for a commit or a cutover inside the snapshot.
        rows = self._execute(
            "SELECT value FROM ledger.events WHERE counter = %s ORDER BY value DESC LIMIT 1",
            counter,
        )
        operation.ledger_counters = {counter: rows[0][0] if rows else 0}
        operation.is_committing = True
        self._execute("COMMIT")
        return Outcome.OK

    def _execute(self, statement: str, parameters=None):
        return query_rows(self._connection, statement, parameters)

    def _record_error(self, operation: Operation, error: Exception) -> None:
        """An error that the server sent promises that the operation did not commit."""
        operation.error = repr(error)
        has_number = isinstance(error, pymysql.Error) and isinstance(error.args[0], int)
        operation.error_number = error.args[0] if has_number else -1
        is_server_reply = 1000 <= operation.error_number < 2000
        if operation.token and operation.is_committing and not is_server_reply:
            operation.outcome = Outcome.UNKNOWN
        self._close_connection()

    def _close_connection(self) -> None:
        if self._connection is not None:
            with suppress(pymysql.Error):
                self._connection.close()
        self._connection = None


# Inserts and plain reads never wait for a lock that a client of a paused server holds, so those
# clients keep probing the owner throughout a fault.
ROLES = {
    "insert": [Client.insert_token],
    "read": [Client.read_counters, Client.read_counters, Client.read_snapshot],
    "increment": [Client.increment_counter, Client.increment_in_program],
}


def record_history(
    account: str, addresses: dict[str, str], seed: int, stop_event
) -> list[Operation]:
    """Runs one client per role and server of `addresses` until `stop_event` is set."""
    clients, threads = [], []
    for index, (server, role) in enumerate(itertools.product(addresses, ROLES)):
        clients.append(Client(
            f"c{index}", server, addresses[server], role, account, f"{seed}/{account}/{index}"
        ))
        threads.append(threading.Thread(target=clients[-1].run_until, args=(stop_event,)))
        threads[-1].start()
    for thread in threads:
        thread.join()
    return [operation for client in clients for operation in client.history]
