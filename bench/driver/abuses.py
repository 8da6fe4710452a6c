"""The workloads with which an account takes all the resources it can."""

import base64
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any, Callable, Iterator

import pymysql

from harness.load import PASSWORD
from harness.raw_client import RawClient
from harness.sql import Connection, open_connection, query_rows, query_value

ROWS_PER_INSERT = 200
ROW_BYTES = 1000
FILE_BYTES = 8_000_000
WIDE_QUERY = "SELECT content, content, content, content, content, content FROM files"
POST_COUNT = 300
LIST_LENGTH = 500_000
SLOW_READER_SECONDS = 3
# Out of memory, out of resources, and a connection that the server closed to reclaim memory.
REFUSAL_ERRORS = {1037, 1041, 2006, 2013}

Workload = Callable[[Connection], None]


def create_tables(connection: Connection) -> None:
    for statement in [
        "CREATE TABLE uploads (id BIGINT AUTO_INCREMENT PRIMARY KEY, payload BLOB NOT NULL)",
        "CREATE TABLE posts (id INT PRIMARY KEY, body TEXT) COLLATE utf8mb4_unicode_520_ci",
        "INSERT INTO posts VALUES " + ",".join(
            f"({index}, REPEAT('Text of post {index:04}. ', 1000))" for index in range(POST_COUNT)),
        "CREATE TABLE files (id INT PRIMARY KEY, content LONGBLOB)",
        f"INSERT INTO files VALUES (1, REPEAT('x', {FILE_BYTES}))",
    ]:
        query_rows(connection, statement)


def make_checked_query(statement: str, expected_value: object) -> Workload:
    def run_query(connection: Connection) -> None:
        value = query_value(connection, statement)
        assert value == expected_value, f"{value=} {expected_value=}"

    return run_query


def make_insertion() -> Workload:
    payloads = (base64.b64encode(os.urandom(ROW_BYTES * 3 // 4)) for _ in range(ROWS_PER_INSERT))
    statement = "INSERT INTO uploads (payload) VALUES " + ",".join(
        f"('{payload.decode()}')" for payload in payloads
    )

    def insert_rows(connection: Connection) -> None:
        assert connection.cursor().execute(statement) == ROWS_PER_INSERT

    return insert_rows


def read_wide_row(connection: Connection) -> None:
    assert {len(value) for value in query_rows(connection, WIDE_QUERY)[0]} == {FILE_BYTES}


def leave_result_unread(connection: Connection) -> None:
    with RawClient(connection.port) as client:
        client.log_in(query_value(connection, "SELECT SUBSTRING_INDEX(USER(), '@', 1)"), PASSWORD)
        client.send_command(b"\x03" + f"{WIDE_QUERY}, posts".encode())
        time.sleep(SLOW_READER_SECONDS)


def make_workloads() -> dict[str, Workload]:
    terms = " OR ".join(f"LOWER(body) LIKE '%spam{index}%'" for index in range(20))
    numbers = ",".join(map(str, random.sample(range(LIST_LENGTH), LIST_LENGTH)))
    return {
        "scans": make_checked_query("SELECT SUM(LENGTH(payload)) > COUNT(*) FROM archive", 1),
        "expensive_rows": make_checked_query(f"SELECT COUNT(*) FROM posts WHERE {terms}", 0),
        "wide_results": read_wide_row,
        "slow_readers": leave_result_unread,
        "large_texts": make_checked_query(
            f"SELECT COUNT(*) FROM posts WHERE id IN ({numbers})", POST_COUNT
        ),
        "inserts": make_insertion(),
    }


def connect_account(port: int, account_name: str, **options: Any) -> Connection:
    return open_connection(port, account_name, PASSWORD, f"{account_name}_d0", **options)


@contextmanager
def run_workloads(port: int, clients: list[tuple[str, Workload]]) -> Iterator[list[bool]]:
    """Repeats each workload on its own connection to the named account, until the block ends.

    The list gets one element for each run: True if it completed, False if the server refused it.
    """
    stop_event = threading.Event()
    outcomes: list[bool] = []

    def repeat_workload(account_name: str, workload: Workload) -> None:
        while not stop_event.is_set():
            try:
                with connect_account(port, account_name) as connection:
                    while not stop_event.is_set():
                        workload(connection)
                        outcomes.append(True)
            except pymysql.Error as error:
                if error.args[0] not in REFUSAL_ERRORS:
                    raise
                outcomes.append(False)

    with ThreadPoolExecutor(max(1, len(clients))) as executor:
        futures = [executor.submit(repeat_workload, *client) for client in clients]
        try:
            yield outcomes
        finally:
            stop_event.set()
    for future in futures:
        future.result()
