"""Many accounts abuse memory, stack and disk in a seeded order, and neighbours get no error.

MIXED_ABUSE_SEEDS=1,2,3 selects other seeds.
"""

import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import pymysql
import pytest

from harness import NO_ARCHIVE, query_rows, query_value
from harness.isolation import read_memory_status
from harness.raw_client import RawClient
from integration.test_disk_budget import mount_small_file_system

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")

MIB = 1 << 20
SEEDS = [int(seed) for seed in os.environ.get("MIXED_ABUSE_SEEDS", "1").split(",")]
MEMORY_BYTES = 512 * MIB
DISK_BYTES = 1024 * MIB
MIN_FREE_BYTES = 64 * MIB
STORAGE_BYTES = 12 * MIB  # Of each abusive account.
ROW_BYTES = 900_000
ACCOUNT_COUNT = 16
NEIGHBOUR_COUNT = 5
THREAD_COUNT = 4
ROUND_COUNT = 3  # Each round runs every abuse once in each thread.
SETTINGS = NO_ARCHIVE | {"limits.server_memory": MEMORY_BYTES, "threads": 2,
                         "change_log.budget": "64MiB", "change_log.segment_size": "1MiB",
                         "storage.min_free_space": MIN_FREE_BYTES}


class Abuser:
    """Runs abuses one after the other. Their connections stay open until `stack` is closed."""

    def __init__(self, cluster, accounts, stack, seed):
        self.cluster, self.accounts, self.stack = cluster, accounts, stack
        self.random = random.Random(seed)

    def run_rounds(self):
        abuses = [self.pin_with_idle_transaction, self.pin_with_unread_result,
                  self.leave_rows_unread, self.fill_variables, self.run_oversized_statement,
                  self.leave_writes_uncommitted, self.nest_calls, self.leave_log_unread,
                  self.fill_storage, self.abort_transactions]
        for _ in range(ROUND_COUNT):
            for abuse in self.random.sample(abuses, len(abuses)):
                # An abusive account's statements may fail, and its sessions may be closed.
                with suppress(pymysql.Error, ConnectionError):
                    abuse(self.random.choice(self.accounts), self.random.choice(["s0", "g0"]))

    def connect(self, account, member):
        connection = account.connect("d", member)
        self.stack.callback(lambda: connection.open and connection.close())
        return connection

    def send_unread_query(self, account, member, text):
        client = self.stack.enter_context(RawClient(self.cluster.get_member(member).sql_port))
        client.log_in(account.name, account.password)
        client.run_command(b"\x03SET net_write_timeout = 600")
        client.send_command(b"\x03" + text.encode())

    def rewrite_rows(self, account):
        with account.connect("d", "s0") as connection:
            for index in range(self.random.randrange(10, 30)):
                query_rows(connection,
                           f"UPDATE files SET version = version + 1 WHERE id = {index % 8}")

    def pin_with_idle_transaction(self, account, member):
        connection = self.connect(account, member)
        query_rows(connection, "BEGIN")
        query_rows(connection, "SELECT COUNT(*) FROM numbers")
        self.rewrite_rows(account)

    def pin_with_unread_result(self, account, member):
        self.send_unread_query(account, member, "SELECT REPEAT('x', 20000) FROM d.numbers")
        self.rewrite_rows(account)

    def leave_rows_unread(self, account, member):
        row_bytes = self.random.choice([200_000, ROW_BYTES])
        for _ in range(50):
            self.send_unread_query(
                account, member, f"SELECT LEFT(body, {row_bytes}) FROM d.files, d.numbers")

    def fill_variables(self, account, member):
        connection = self.connect(account, member)
        for index in range(4):
            query_rows(connection, f"SET @v{index} = REPEAT('x', 4000000)")

    def run_oversized_statement(self, account, member):
        query_rows(self.connect(account, member),
                   f"SELECT {'CRC32(REPEAT(1, 10000000)), ' * self.random.randrange(5, 60)}1")

    def leave_writes_uncommitted(self, account, member):
        for _ in range(4):
            connection = self.connect(account, member)
            query_rows(connection, "BEGIN")
            query_rows(connection, "INSERT INTO uploads (body) VALUES (REPEAT('x', 3000000))")

    def nest_calls(self, account, member):
        connection = self.connect(account, member)
        query_rows(connection, "SET max_sp_recursion_depth = 255")
        with suppress(pymysql.OperationalError):
            query_rows(connection, "CALL recurse(REPEAT('x', 200000))")
        query_rows(connection, f"SELECT {'-(' * 50_000}1{')' * 50_000}")

    def leave_log_unread(self, account, _):
        self.cluster.spawn("log", "show", f"{account.name}/d")

    def fill_storage(self, account, member):
        with account.connect("d", member) as connection:
            query_rows(connection, "DELETE FROM archive")
            for _ in range(DISK_BYTES // ROW_BYTES):  # The storage limit ends it with an error.
                query_rows(connection, "INSERT INTO archive SELECT body FROM files WHERE id = 0")

    def abort_transactions(self, account, member):
        for _ in range(20):
            with account.connect("d", member, autocommit=False) as connection:
                query_rows(connection, "SELECT version FROM files WHERE id = 0 FOR UPDATE")


def create_abusive_account(cluster):
    account = cluster.create_account()
    cluster.run("account", "limits", account.name, "--storage", STORAGE_BYTES)
    body = random.Random(account.name).randbytes(ROW_BYTES).hex()  # It is incompressible.
    account.execute(
        "CREATE DATABASE d", "USE d", "CREATE TABLE numbers (n INT)",
        "INSERT INTO numbers VALUES " + ", ".join(["(1)"] * 5000),
        "CREATE TABLE files (id INT PRIMARY KEY, version INT, body LONGBLOB)",
        f"SET @body = x'{body}'",
        *(f"INSERT INTO files VALUES ({index}, 0, @body)" for index in range(8)),
        "CREATE TABLE archive (body LONGBLOB)",
        "CREATE TABLE uploads (id INT AUTO_INCREMENT PRIMARY KEY, body LONGBLOB)",
        "CREATE PROCEDURE recurse(body LONGTEXT) CALL recurse(CONCAT(body, 'x'))")
    return account


def create_neighbour(cluster):
    account = cluster.create_account()
    account.execute("CREATE DATABASE d", "USE d",
                    "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)")
    return account


def run_slow_reader(account, stop_event):
    """Leaves a result that exceeds the socket buffers unread until `stop_event` is set."""
    account.execute("INSERT INTO d.orders (note) VALUES " + ", ".join(["('x')"] * 2000))
    with account.connect("d", "s0", cursorclass=pymysql.cursors.SSCursor) as connection:
        query_rows(connection, "SET net_write_timeout = 600")
        with connection.cursor() as cursor:
            cursor.execute("SELECT REPEAT(note, 10000) FROM orders")
            stop_event.wait()
            return sum(1 for _ in cursor)


def run_neighbour(account, member, stop_event):
    """Returns the number of committed transactions. Any error is raised."""
    commit_count = 0
    with account.connect("d", member) as connection:
        while not stop_event.wait(0.02):
            query_rows(connection, "BEGIN")
            assert query_value(connection, "SELECT COUNT(*) FROM orders") == commit_count
            query_rows(connection, "INSERT INTO orders (note) VALUES (REPEAT('x', 100))")
            assert len(query_value(connection, "SELECT REPEAT('x', 100000)")) == 100_000
            query_rows(connection, "COMMIT")
            commit_count += 1
    return commit_count


@contextmanager
def enforce_budgets(cluster):
    """Kills a member whose peak resident memory exceeds MEMORY_BYTES, as a cgroup's limit would."""
    stop_event, peak_bytes, free_bytes = threading.Event(), {}, [DISK_BYTES]

    def watch_members():
        while not stop_event.wait(0.01):
            free_bytes.append(shutil.disk_usage(cluster.servers[0].data_directory).free)
            for member in [*cluster.servers, *cluster.gateways]:
                if peak_bytes.get(member.name, 0) <= MEMORY_BYTES:
                    peak_bytes[member.name] = read_memory_status(member, "VmHWM")
                    if peak_bytes[member.name] > MEMORY_BYTES:
                        member.kill()

    with ThreadPoolExecutor(1) as executor:
        watcher = executor.submit(watch_members)
        try:
            yield
        finally:
            stop_event.set()
            watcher.result()
            print(f"{peak_bytes=} {min(free_bytes)=}")
            assert max(peak_bytes.values()) <= MEMORY_BYTES, f"{peak_bytes=}"
            assert min(free_bytes) >= MIN_FREE_BYTES


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1, settings=SETTINGS)
    with mount_small_file_system(cluster.servers[0].data_directory, DISK_BYTES):
        try:
            cluster.start()
            yield cluster
        finally:
            cluster.stop(force=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_abuses_stay_within_the_budgets_and_spare_neighbours(cluster, seed):
    accounts = [create_abusive_account(cluster) for _ in range(ACCOUNT_COUNT)]
    reader, *writers = [create_neighbour(cluster) for _ in range(NEIGHBOUR_COUNT)]
    stop_event = threading.Event()
    with (enforce_budgets(cluster), ExitStack() as stack,
          ThreadPoolExecutor(NEIGHBOUR_COUNT + THREAD_COUNT) as executor):
        neighbour_runs = [executor.submit(run_slow_reader, reader, stop_event)] + [
            executor.submit(run_neighbour, writer, member, stop_event)
            for writer, member in zip(writers, ["s0", "g0"] * NEIGHBOUR_COUNT)]
        try:
            # Each thread has accounts of its own, so that no abuse waits for another's row locks.
            list(executor.map(Abuser.run_rounds, [
                Abuser(cluster, accounts[index::THREAD_COUNT], stack, f"{seed}/{index}")
                for index in range(THREAD_COUNT)]))
        finally:
            stop_event.set()
        assert all(run.result() > 0 for run in neighbour_runs)
    assert cluster.servers[0].read_metrics()["tenantdb_memory_evictions_total"] > 0
