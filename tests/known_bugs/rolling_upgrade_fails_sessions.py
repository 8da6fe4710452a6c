#!/usr/bin/python3
"""Sessions fail when their account passes from a server of f901cce to a new one.

Promises: U2, G8, G16, M1. $OLD_TENANTDB is the program of f901cce, which s0 and g0 run.
CASE=replay (default): a failover gives error 1213 to an uncontended transaction with a write.
CASE=generation: after an earlier `account suspend`, a move closes later connections.
CONTROL=1 runs $TENANTDB everywhere.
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


def get_error_number(connection, statement):
    try:
        run_query(connection, statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return None


def wait_for_standby(cluster):
    wait_until(lambda: cluster.read_json("account", "show", "acme")["standby"], timeout=40)


CASE = os.environ.get("CASE", "replay")
NEW_TENANTDB = TENANTDB
if not IS_CONTROL:
    TENANTDB = os.environ["OLD_TENANTDB"]

with start_cluster() as cluster:
    cluster.send_signal("s1", signal.SIGKILL)
    time.sleep(0.5)
    TENANTDB = NEW_TENANTDB
    cluster.run_command("cluster", "start-server", "s1", "--data-dir", cluster.directory)
    cluster.create_account(server="s1")
    wait_for_standby(cluster)
    with open_connection() as setup:
        run_query(setup, "CREATE TABLE orders (id INT PRIMARY KEY)")
    if CASE == "generation":
        cluster.run_command("account", "suspend", "acme")
        cluster.run_command("account", "resume", "acme")
    cluster.run_command("move", "acme", "--to", "s0")
    connection = open_connection()
    run_query(connection, "BEGIN")
    run_query(connection, "INSERT INTO orders VALUES (1)")
    wait_for_standby(cluster)
    if CASE == "replay":
        cluster.send_signal("s0", signal.SIGKILL)
    else:
        cluster.run_command("move", "acme", "--to", "s1")
    error_number = get_error_number(connection, "INSERT INTO orders VALUES (2)")
report_result(None, error_number)
