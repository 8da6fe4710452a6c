#!/usr/bin/python3
"""A damaged owner is never repaired from its intact standby, if that was away for over 10 s.

Promises: D19, D20, D21.

Trigger: three servers, default settings, one damaged SST block on the owner. The standby is down for
15 s. The control keeps it down for 4 s, which is less than replication.rebuild_delay.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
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


ROW_COUNT = 300


def count_readable_rows():
    try:
        with open_connection(read_timeout=5) as connection:
            return len(run_query(connection, "SELECT CRC32(body) FROM files"))
    except pymysql.Error as error:
        return f"error {error.args[0]}"


with start_cluster(server_count=3) as cluster:
    cluster.create_account()
    with open_connection() as connection:
        run_query(connection, "CREATE TABLE files (id INT PRIMARY KEY, body BLOB)")
        run_query(connection, "CREATE TABLE visits (id INT PRIMARY KEY)")
        for index in range(ROW_COUNT):
            run_query(connection, "INSERT INTO files VALUES (%s, %s)", (index, os.urandom(5000).hex()))
    time.sleep(2)
    standby = next(cluster.directory.glob("s[12]/data/accounts/*")).parts[-4]
    cluster.run_command("cluster", "down", "--data-dir", cluster.directory)
    sst_path = max(cluster.directory.glob("s0/data/accounts/*/engine/*.sst"), key=lambda path: path.stat().st_size)
    with open(sst_path, "r+b") as file:
        file.seek(sst_path.stat().st_size // 2)
        file.write(b"garbage!")
    cluster.run_command("cluster", "up", "--data-dir", cluster.directory, "--detach")
    time.sleep(2)
    cluster.run_command("move", "acme", "--to", "s0", check=False)
    with open_connection() as connection:
        run_query(connection, "INSERT INTO visits VALUES (0)")
        cluster.send_signal(standby, signal.SIGKILL)
        time.sleep(2)
        run_query(connection, "INSERT INTO visits VALUES (1)")
    print("without the standby:", count_readable_rows())
    time.sleep(2 if IS_CONTROL else 13)
    cluster.run_command("cluster", "start-server", standby, "--data-dir", cluster.directory)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_readable_rows() == ROW_COUNT, timeout=int(os.environ.get("REPAIR_TIMEOUT", 20)))
    row_count = count_readable_rows()
    print("copies:", [f"{path.parts[-4]}/{path.name[-6:]}" for path in cluster.directory.glob("s?/data/accounts/*")])
    print("failed_transfer_count:", sum(path.read_text().count("arrived damaged") for path in cluster.directory.glob("s?/log")))
report_result(ROW_COUNT, row_count)
