#!/usr/bin/python3
"""After a failover, a replay waits for a lock that another transaction took later.

Promises: F2, G13, G16. Two open transactions lock disjoint rows, and the first commits.
CASE=scan (default): READ COMMITTED, a DELETE that scans the table, then an UPDATE of another row.
CASE=queue: REPEATABLE READ, an INSERT, then SELECT ... FOR UPDATE SKIP LOCKED.
CONTROL=1 moves the account instead of killing its owner.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql

TENANTDB = os.environ["TENANTDB"]
BASE_PORT = int(os.environ["BASE_PORT"])
GATEWAY_PORT = BASE_PORT + 90
IS_CONTROL = os.environ.get("CONTROL") == "1"


class Cluster:
    """A local cluster with one gateway, g0."""

    def __init__(self, directory):
        self.directory = Path(directory)

    def run_command(self, *arguments, check=True, timeout=180):
        result = subprocess.run(
            [TENANTDB, "--cluster", str(self.directory), *map(str, arguments)],
            capture_output=True, text=True, timeout=timeout,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"command failed: arguments={arguments}: {result.stderr}")
        return result

    def read_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def create_account(self, name="acme", server="s0"):
        self.run_command("account", "create", name, "--server", server, "--password", "secret")
        with open_connection(user=name, database=None) as connection:
            run_query(connection, "CREATE DATABASE shop")

    def get_process_id(self, member):
        return int((self.directory / member / "pid").read_text().split()[0])

    def send_signal(self, member, signal_number):
        os.kill(self.get_process_id(member), signal_number)


@contextlib.contextmanager
def start_cluster(*options, server_count=2):
    with tempfile.TemporaryDirectory() as parent_directory:
        cluster = Cluster(Path(parent_directory) / "cluster")
        try:
            cluster.run_command(
                "cluster", "up", "--data-dir", cluster.directory, "--servers", server_count,
                "--gateways", 1, "--base-port", BASE_PORT, "--detach", *options,
            )
            yield cluster
        finally:
            cluster.run_command(
                "cluster", "down", "--data-dir", cluster.directory, "--force", check=False
            )


def open_connection(port=GATEWAY_PORT, user="acme", database="shop", **options):
    return pymysql.connect(
        host="127.0.0.1", port=port, user=user, password="secret", database=database,
        autocommit=True, **options,
    )


def run_query(connection, statement, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return cursor.fetchall()


def wait_until(predicate, timeout=20):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is still false: timeout={timeout}s")
        time.sleep(0.05)


def report_result(expected, actual):
    print(f"expected {expected} got {actual}")
    sys.exit(0 if expected == actual else 1)


def get_error_number(connection, statement):
    try:
        run_query(connection, statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return None


def wait_for_standby(cluster):
    wait_until(lambda: cluster.read_json("account", "show", "acme")["standby"], timeout=40)


PAIR_COUNT = 12  # The order of replays varies.
ISOLATION, *STATEMENTS = {
    "scan": ("READ COMMITTED", "DELETE FROM jobs WHERE state = 1", "UPDATE jobs SET state = 9 WHERE id = 20"),
    "queue": ("REPEATABLE READ", "INSERT INTO jobs VALUES (5, 0)", "SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED"),
}[os.environ.get("CASE", "scan")]


def open_transactions(table):
    first, second = open_connection(), open_connection()
    run_query(first, f"CREATE TABLE {table} (id INT PRIMARY KEY, state INT)")
    run_query(first, f"INSERT INTO {table} VALUES (10, 1), (20, 2)")
    for connection, statement in zip((first, second), STATEMENTS):
        run_query(connection, f"SET TRANSACTION ISOLATION LEVEL {ISOLATION}")
        run_query(connection, "BEGIN")
        for _ in range(300 if connection is first else 0):  # Delays the first replay.
            run_query(connection, f"SELECT * FROM {table}")
        run_query(connection, statement.replace("jobs", table))
    return first, second


def commit_transactions(pair):
    start_time = time.monotonic()
    return [get_error_number(connection, "COMMIT") for connection in pair], round(time.monotonic() - start_time)


with start_cluster() as cluster, ThreadPoolExecutor(PAIR_COUNT) as executor:
    cluster.create_account()
    wait_for_standby(cluster)
    pairs = [open_transactions(f"jobs{index}") for index in range(PAIR_COUNT)]
    if IS_CONTROL:
        cluster.run_command("move", "acme", "--to", "s1")
    else:
        cluster.send_signal("s0", signal.SIGKILL)
    results = list(executor.map(commit_transactions, pairs))
report_result([], [(errors, seconds) for errors, seconds in results if any(errors) or seconds > 10])
