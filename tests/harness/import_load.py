"""Transactions that follow an account from MariaDB to tenantdb, and the check of their record."""

import itertools
import multiprocessing
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, Iterator

import pymysql

from harness.hosted_account import HostedAccount
from harness.polling import wait_until
from harness.sql import Connection, open_connection, query_rows, query_value

BALANCE_COUNT = 1000
MAX_WRITER_COUNT = 100

# Each writer process receives these from its parent.
stop_event: Any = None
acknowledging_ports: Any = None


@dataclass
class WriteRecord:
    # By entry id: the port that acknowledged the commit, and the times of its start and its reply.
    acknowledged: dict[int, tuple[int, float, float]] = field(default_factory=dict)
    uncertain_ids: set[int] = field(default_factory=set)
    error_counts: Counter[int] = field(default_factory=Counter)

    def get_longest_pause(self) -> float:
        """Returns the longest time in seconds between two acknowledgements of one writer."""
        replies = sorted((entry_id % MAX_WRITER_COUNT, reply_time)
                         for entry_id, (_, _, reply_time) in self.acknowledged.items())
        return max(later[1] - earlier[1] for earlier, later in itertools.pairwise(replies)
                   if later[0] == earlier[0])


def create_ledgers(account: HostedAccount, document_count: int, row_bytes: int = 1000) -> None:
    """Each database also gets `document_count` rows of random text."""
    for database in account.databases:
        account.execute(
            f"USE {database}",
            "CREATE TABLE balances (id INT PRIMARY KEY, amount BIGINT NOT NULL)",
            f"INSERT INTO balances SELECT seq, 0 FROM seq_1_to_{BALANCE_COUNT}",
            "CREATE TABLE entries (number BIGINT AUTO_INCREMENT PRIMARY KEY, id BIGINT UNIQUE)",
            "CREATE TABLE documents (id INT AUTO_INCREMENT PRIMARY KEY, author INT, body TEXT, "
            "KEY (author))",
            f"INSERT INTO documents SELECT seq, RAND() * 1000, "
            f"TO_BASE64(RANDOM_BYTES({row_bytes * 3 // 4})) FROM seq_1_to_{document_count}",
            "ANALYZE TABLE documents")


def write_entry(connection: Connection, databases: list[str], entry_id: int) -> None:
    """The transaction spans two databases, and is left open."""
    connection.begin()
    query_rows(connection, f"INSERT INTO {random.choice(databases)}.entries SET id = {entry_id}")
    query_rows(connection, f"UPDATE {random.choice(databases)}.balances SET amount = amount + "
               f"{entry_id} WHERE id = {random.randint(1, BALANCE_COUNT)}")


def initialize_writer(event: Any, ports: Any) -> None:
    global stop_event, acknowledging_ports
    stop_event, acknowledging_ports = event, ports


def run_writer(
    index: int, login: str, databases: list[str], ports: list[int], interval: float
) -> WriteRecord:
    """Tries the next of `ports` after each error, so that it would find two writable copies."""
    record = WriteRecord()
    entry_ids = itertools.count(index, MAX_WRITER_COUNT)
    for port in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.cycle(ports)):
        try:
            with open_connection(port, login, HostedAccount.password) as connection:
                due_time = time.monotonic()
                while not stop_event.wait(max(0, due_time - time.monotonic())):
                    due_time += interval
                    entry_id = next(entry_ids)
                    start_time = time.monotonic()
                    write_entry(connection, databases, entry_id)
                    record.uncertain_ids.add(entry_id)
                    connection.commit()
                    record.uncertain_ids.remove(entry_id)
                    record.acknowledged[entry_id] = (port, start_time, time.monotonic())
                    acknowledging_ports[index] = port
        except pymysql.Error as error:
            record.error_counts[error.args[0]] += 1
            time.sleep(0.005)
    return record


@contextmanager
def run_writers(
    account: HostedAccount, ports: list[int], rate: float, writer_count: int
) -> Iterator[WriteRecord]:
    """The writers commit at the first port before the block, and at the last one after it.

    The record is filled when the block has ended.
    """
    event = multiprocessing.Event()
    last_ports: Any = multiprocessing.Array("i", writer_count)
    record = WriteRecord()

    def wait_for_commits(port: int) -> None:
        last_ports[:] = [0] * writer_count
        wait_until(lambda: set(last_ports[:]) == {port}, f"every writer commits at port={port}")

    with ProcessPoolExecutor(writer_count, None, initialize_writer, (event, last_ports)) as pool:
        futures = [
            pool.submit(run_writer, index, account.login, account.databases, ports,
                        writer_count / rate)
            for index in range(writer_count)]
        try:
            wait_for_commits(ports[0])
            yield record
            wait_for_commits(ports[-1])
        finally:
            event.set()
    for future in futures:
        record.acknowledged |= future.result().acknowledged
        record.uncertain_ids |= future.result().uncertain_ids
        record.error_counts += future.result().error_counts


def find_violations(account: HostedAccount, port: int, record: WriteRecord) -> list[str]:
    """Compares the account's tables at `port` with what its writers were told."""
    with account.connect(port) as connection:
        stored_ids = {
            entry_id for database in account.databases
            for (entry_id,) in query_rows(connection, f"SELECT id FROM {database}.entries")}
        total = sum(query_value(connection, f"SELECT SUM(amount) FROM {database}.balances")
                    for database in account.databases)
    commits = record.acknowledged.values()
    first_reply_time = min(reply_time for at, _, reply_time in commits if at == port)
    counts = {
        "lost writes": len(record.acknowledged.keys() - stored_ids),
        "failed writes that are stored":
            len(stored_ids - record.acknowledged.keys() - record.uncertain_ids),
        "difference of balances and entries": total - sum(stored_ids),
        "writes at the source after the switch":
            sum(at != port and start_time > first_reply_time for at, start_time, _ in commits),
    }
    return [f"{name}: {count}" for name, count in counts.items() if count]
