"""The fleet benchmark's own clients: movers that measure their stall, and visitors."""

import itertools
import random
import re
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any, Callable

import pymysql

from driver.admin_api import AdminApi, AdminError
from harness import CommandError, query_rows, query_value
from harness.load import PASSWORD

MOVE_TIMEOUT_MS = 20_000
# Sessions resume and the old copy is retired after the move has reported its end.
MOVE_TAIL_SECONDS = 0.1
WRITE_INTERVAL_SECONDS = 0.01
CONTROL_ACCOUNT_SHARE = 10  # One in this many accounts never moves.
CONTROL_THREAD_COUNT = 4
DEFAULT_WINDOW_SECONDS = 0.25
ZIPF_EXPONENT = 0.99
VISITOR_COUNT = 8


def connect_to_account(address: str, account: str) -> Any:
    host, _, port = address.rpartition(":")
    return pymysql.connect(
        host=host, port=int(port), user=account, password=PASSWORD, autocommit=True,
        client_flag=pymysql.constants.CLIENT.MULTI_STATEMENTS, read_timeout=120,
    )


def execute_script(connection: Any, script: str) -> None:
    with connection.cursor() as cursor:
        cursor.execute(script)
        while cursor.nextset():
            pass


def describe_error(error: Exception) -> str:
    """Omits the values, so that equal errors can be counted."""
    return re.sub(r"=\S+", "=*", str(error))


def measure_milliseconds(function: Callable[[], Any]) -> float:
    start_time = time.monotonic()
    function()
    return 1000 * (time.monotonic() - start_time)


class RepeatingThreads:
    """Each thread repeats one function until close(), which raises what a function raised."""

    def __init__(self) -> None:
        self.client_errors: list[str] = []
        self._stopped = threading.Event()
        self._futures: list[Future[None]] = []

    def close(self) -> None:
        self._stopped.set()
        for future in self._futures:
            future.result()

    def _start_thread(self, function: Callable[..., None], *arguments: Any) -> None:
        def repeat_function() -> None:
            while not self._stopped.is_set():
                try:
                    function(*arguments)
                except pymysql.Error as error:
                    self.client_errors.append(describe_error(error))
                    time.sleep(WRITE_INTERVAL_SECONDS)

        self._futures.append(ThreadPoolExecutor(1).submit(repeat_function))


class Movers(RepeatingThreads):
    """Each thread moves accounts of its own to random servers, and writes to them meanwhile.

    Control threads write in the same way, for windows of the same length, to accounts that stay.
    """

    def __init__(
        self, api: AdminApi, destinations: set[str], owners: dict[str, str],
        sql_addresses: dict[str, str], count: int,
    ) -> None:
        """The keys of `sql_addresses` are the moving accounts."""
        super().__init__()
        self._api = api
        self._destinations = destinations
        # A failover can make any server an owner.
        self._admin_addresses = {
            server["name"]: server["admin_address"]
            for server in (api.run_command("status")["servers"] if count else [])
        }
        self._owners = owners
        self._sql_addresses = sql_addresses
        self.completed: list[Any] = []  # Each move's final status, and its stall_ms.
        self.failures: list[str] = []
        self.control_stalls_ms: list[float] = []
        names = list(sql_addresses)
        control_names = names[CONTROL_ACCOUNT_SHARE - 1::CONTROL_ACCOUNT_SHARE]
        del names[CONTROL_ACCOUNT_SHARE - 1::CONTROL_ACCOUNT_SHARE]
        for index in range(count):
            self._start_thread(self._measure_move, names[index::count])
        for index in range(min(CONTROL_THREAD_COUNT, len(control_names))):
            self._start_thread(self._measure_control, control_names[index::CONTROL_THREAD_COUNT])

    def _measure_stall(
        self, address: str, name: str, action: Callable[[], Any]
    ) -> tuple["Future[Any]", float]:
        """Returns the finished `action`, and the longest wait of a write while it ran."""
        with connect_to_account(address, name) as connection:
            execute_script(
                connection,
                "CREATE DATABASE IF NOT EXISTS probe; USE probe;"
                " CREATE TABLE IF NOT EXISTS counter (id INT PRIMARY KEY, value BIGINT);"
                " REPLACE INTO counter VALUES (1, 0)",
            )
            waits: list[float] = []
            with ThreadPoolExecutor(1) as executor:
                future = executor.submit(action)
                while not waits or not future.done():
                    waits.append(measure_milliseconds(
                        lambda: query_rows(connection, "UPDATE counter SET value = value + 1")
                    ))
                    time.sleep(max(0, WRITE_INTERVAL_SECONDS - waits[-1] / 1000))
            value = query_value(connection, "SELECT value FROM counter")
            assert value == len(waits), f"account={name} {value=} acknowledged={len(waits)}"
        return future, max(waits)

    def _measure_control(self, names: list[str]) -> None:
        seconds = DEFAULT_WINDOW_SECONDS
        if self.completed:
            seconds = random.choice(self.completed)["duration_ms"] / 1000 + MOVE_TAIL_SECONDS
        # A moving account, too, is mostly reached through another server.
        address = random.choice(list(self._sql_addresses.values()))
        self.control_stalls_ms.append(
            self._measure_stall(address, random.choice(names), lambda: time.sleep(seconds))[1]
        )

    def _measure_move(self, names: list[str]) -> None:
        name = random.choice(names)
        move, stall_ms = self._measure_stall(
            self._sql_addresses[name], name, lambda: self._move_account(name)
        )
        try:
            self.completed.append(move.result() | {"stall_ms": stall_ms, "end_time": time.time()})
        except AdminError as error:
            self.failures.append(describe_error(error))
            with suppress(CommandError):  # The next failure asks again.
                self._owners[name] = self._api.find_owner(name)

    def _move_account(self, name: str) -> Any:
        source = self._owners[name]
        destination = random.choice(list(self._destinations - {source}))
        with closing(self._api.open_connection(self._admin_addresses[source])) as connection:
            start_time = time.monotonic()
            move = connection.call_operation("move/start", account=name, destination=destination)
            while not move["has_ended"]:
                # A move to a server that has just died would wait for a minute.
                is_stuck = move["duration_ms"] > MOVE_TIMEOUT_MS
                move = connection.call_operation(
                    "move/cancel" if is_stuck else "move/wait", account=name
                )
        if move["state"] != "completed":
            raise AdminError(f"{move['state']}: {move['detail']}")
        move["total_ms"] = 1000 * (time.monotonic() - start_time)
        self._owners[name] = destination
        time.sleep(MOVE_TAIL_SECONDS)
        return move


class Visitors(RepeatingThreads):
    """Connect, insert one row and disconnect, by Zipf's law over the idle accounts' databases."""

    def __init__(self, sql_addresses: dict[str, str], database_count: int, rate: float) -> None:
        """`sql_addresses` is by account."""
        super().__init__()
        self._sql_addresses = sql_addresses
        self._tables = [
            (name, f"d{index}.t") for index in range(database_count) for name in sql_addresses
        ]
        self._cumulative_weights = list(itertools.accumulate(
            (1 + rank) ** -ZIPF_EXPONENT for rank in range(len(self._tables))
        ))
        self._acknowledged_ids: dict[tuple[str, str], set[int]] = {}
        self.latencies_ms: list[float] = []
        for _ in range(VISITOR_COUNT if rate and self._tables else 0):
            self._start_thread(self._visit_database, VISITOR_COUNT / rate)

    def check_rows(self) -> None:
        def check_table(key: tuple[str, str]) -> None:
            name, table = key
            with connect_to_account(self._sql_addresses[name], name) as connection:
                stored_ids = {row[0] for row in query_rows(connection, f"SELECT id FROM {table}")}
            lost_ids = self._acknowledged_ids[key] - stored_ids
            assert not lost_ids, f"account={name} {table=} {lost_ids=}"

        with ThreadPoolExecutor(VISITOR_COUNT) as executor:
            list(executor.map(check_table, self._acknowledged_ids))

    def _visit_database(self, mean_interval: float) -> None:
        name, table = random.choices(self._tables, cum_weights=self._cumulative_weights)[0]
        row_id = random.getrandbits(31)

        def insert_row() -> None:
            with connect_to_account(self._sql_addresses[name], name) as connection:
                query_rows(connection, f"REPLACE INTO {table} VALUES ({row_id}, 'Visited')")

        self.latencies_ms.append(measure_milliseconds(insert_row))
        self._acknowledged_ids.setdefault((name, table), set()).add(row_id)
        self._stopped.wait(random.uniform(0, 2 * mean_interval))
