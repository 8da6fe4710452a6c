"""Clients that draw numbers from counters through stored programs, and their history's checker."""

import math
import threading
import time
from contextlib import closing
from dataclasses import dataclass, field
from typing import Iterator

import pymysql

from harness import Account, query_rows
from histories.record import CONNECTION_LOST, GATEWAY, ROLLED_BACK

READ_BY_SUBQUERY = "SET number = (SELECT value + 1 FROM counter WHERE id = 1)"
READ_BY_QUERY = "SELECT value + 1 INTO number FROM counter WHERE id = 1"
# Its first query takes the transaction's snapshot.
READ_UNDER_MUTEX = ("SELECT id INTO number FROM mutex; SELECT id INTO number FROM mutex FOR UPDATE;"
                    f" {READ_BY_QUERY}")
STORE_NUMBER = ("DO SLEEP(0.002); UPDATE counter SET value = number WHERE id = 1;"
                " INSERT INTO ledger VALUES (token, number)")


@dataclass(frozen=True)
class Workload:
    """One way to read, increment and record a counter that is atomic in MariaDB."""

    name: str  # Also of its database.
    engine: str
    read: str
    request: str  # It has a marker for the token.
    isolation: str = "REPEATABLE READ"
    number_count: int = 1  # A request commits each of them separately.
    may_deadlock: bool = False


@dataclass
class Call:
    token: str
    start: float
    end: float = 0
    error: int = 0
    reply: list[int] = field(default_factory=list)  # The numbers that the client has received.


@dataclass
class CallRecord:
    workload: Workload
    calls: list[Call]
    ledger: list[tuple[str, int]]
    counter: int
    failovers: list[tuple[float, float]]  # The start and the end of each.


def list_workloads(engine: str) -> list[Workload]:
    is_innodb = engine == "InnoDB"
    # Only InnoDB needs a subquery for the lock.
    read = READ_BY_SUBQUERY if is_innodb else READ_BY_QUERY
    workloads = [
        Workload("by_function", engine, read, "SELECT draw(%s)"),
        Workload("by_trigger", engine, read,
                 "INSERT INTO requests (token) VALUES (%s) RETURNING number"),
        Workload("by_loop", engine, read, "CALL draw_three(%s)", number_count=3),
        Workload("by_locking_read", engine, f"{READ_BY_QUERY} FOR UPDATE", "CALL draw(%s)"),
        Workload("by_serializable", engine, READ_BY_QUERY, "SELECT draw(%s)", "SERIALIZABLE"),
    ]
    if is_innodb:
        workloads.append(Workload("by_subquery", engine, read, "CALL draw(%s)", may_deadlock=True))
    else:
        workloads.append(Workload("by_mutex", engine, READ_UNDER_MUTEX, "CALL draw(%s)"))
    return workloads


def create_workload(account: Account, workload: Workload) -> None:
    account.execute(
        f"CREATE DATABASE {workload.name}", f"USE {workload.name}",
        f"CREATE TABLE counter (id INT PRIMARY KEY, value INT) ENGINE {workload.engine}",
        f"CREATE TABLE ledger (token TEXT, number INT) ENGINE {workload.engine}",
        f"CREATE TABLE requests (token TEXT, number INT) ENGINE {workload.engine}",
        "CREATE TABLE mutex (id INT PRIMARY KEY) SELECT 1 AS id",
        "INSERT INTO counter VALUES (1, 0)",
        "CREATE FUNCTION draw(token TEXT) RETURNS INT BEGIN DECLARE number INT;"
        f" {workload.read}; {STORE_NUMBER}; RETURN number; END",
        "CREATE TRIGGER draw BEFORE INSERT ON requests FOR EACH ROW"
        " SET NEW.number = draw(NEW.token)",
        "CREATE PROCEDURE draw(token TEXT) BEGIN DECLARE number INT; START TRANSACTION;"
        f" {workload.read}; {STORE_NUMBER}; COMMIT; SELECT number; END",
        "CREATE PROCEDURE draw_three(token TEXT) BEGIN DECLARE a, b, c INT;"
        " SET a = draw(token); SET b = draw(token); SET c = draw(token); SELECT a, b, c; END")


class CallClient:
    def __init__(self, account: Account, workload: Workload, index: int) -> None:
        self._account, self.workload, self._index = account, workload, index
        self.calls: list[Call] = []

    def run_until(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            with closing(self._account.connect(self.workload.name, GATEWAY)) as connection:
                query_rows(connection,
                           f"SET SESSION TRANSACTION ISOLATION LEVEL {self.workload.isolation}")
                while not stop_event.wait(0.002) and self._run_call(connection):
                    pass

    def _run_call(self, connection: pymysql.Connection) -> bool:
        """Returns whether the connection is still open."""
        call = Call(f"{self._index}-{len(self.calls)}", time.monotonic())
        try:
            with connection.cursor() as cursor:
                cursor.execute(self.workload.request, call.token)
                call.reply = list(cursor.fetchall()[0])
        except pymysql.Error as error:
            call.error = error.args[0] if 1000 <= error.args[0] < 2000 else CONNECTION_LOST
        call.end = time.monotonic()
        self.calls.append(call)
        return call.error != CONNECTION_LOST


def list_allowed_errors(record: CallRecord, call: Call) -> Iterator[int]:
    yield 0
    is_in_failover = any(start < call.end and call.start < end for start, end in record.failovers)
    if is_in_failover or record.workload.may_deadlock:
        yield ROLLED_BACK
    if is_in_failover and record.workload.number_count > 1:
        yield CONNECTION_LOST  # The call has committed, and cannot continue.


def find_call_violations(record: CallRecord) -> Iterator[str]:
    numbers = sorted(number for _, number in record.ledger)
    if numbers != list(range(1, record.counter + 1)):
        yield (f"lost update: counter={record.counter} row_count={len(numbers)}"
               f" distinct_count={len(set(numbers))}")
    numbers_by_token: dict[str, list[int]] = {}
    for token, number in sorted(record.ledger):
        numbers_by_token.setdefault(token, []).append(number)
    for call in record.calls:
        stored = numbers_by_token.pop(call.token, [])
        is_unknown = call.error == CONNECTION_LOST and len(stored) <= record.workload.number_count
        if stored != call.reply and not is_unknown:
            yield f"reply differs from the rows: stored={stored} {call}"
        if call.error not in list_allowed_errors(record, call):
            yield f"unexpected error: {call}"
    for token in numbers_by_token:
        yield f"row that no client wrote: token={token}"
    earliest_later_end = math.inf
    for call in sorted((call for call in record.calls if call.reply), key=lambda c: -c.reply[0]):
        if earliest_later_end < call.start:
            yield f"lower number than a call that had ended earlier: {call}"
        earliest_later_end = min(earliest_later_end, call.end)
