#!/usr/bin/python3
"""A retired copy with commits that the owner lacks is deleted once retention has passed its head.

Promise: docs/directory.md, "Copies that are set aside". CONTROL=1 keeps the default retention.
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
        self.processes = []

    def make_command(self, *arguments):
        return [TENANTDB, "--cluster", str(self.directory), *map(str, arguments)]

    def run_command(self, *arguments, check=True, timeout=100):
        result = subprocess.run(
            self.make_command(*arguments), capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"command failed: arguments={arguments}: {result.stderr}")
        return result

    def start_command(self, *arguments):
        process = subprocess.Popen(
            self.make_command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        self.processes.append(process)
        return process

    def read_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def get_placement(self, name="acme"):
        return self.read_json("account", "show", name, "--placement")

    def create_account(self, name="acme", server="s0"):
        self.run_command("account", "create", name, "--server", server, "--password", "secret")
        with open_connection(BASE_PORT + int(server[1:]), user=name, database=None) as connection:
            run_query(connection, "CREATE DATABASE shop")
            run_query(connection, "CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, payload LONGBLOB)")

    def get_pid(self, member):
        return int((self.directory / member / "pid").read_text().split()[0])

    def send_signal(self, member, signal_number):
        os.kill(self.get_pid(member), signal_number)

    def stop_member(self, member, signal_number=signal.SIGKILL):
        pid = self.get_pid(member)
        os.kill(pid, signal_number)
        wait_until(lambda: not is_process_running(pid), timeout=60)
        time.sleep(0.2)

    def start_member(self, member, wait=True):
        start = self.run_command if wait else self.start_command
        return start("cluster", "start-server", member, "--data-dir", self.directory)

    def get_data_directory(self, member):
        return self.directory / member / "data"


@contextlib.contextmanager
def start_cluster(*options, server_count=3):
    with tempfile.TemporaryDirectory() as parent_directory:
        cluster = Cluster(Path(parent_directory) / "cluster")
        try:
            cluster.run_command(
                "cluster", "up", "--data-dir", cluster.directory, "--servers", server_count,
                "--gateways", 1, "--base-port", BASE_PORT, "--detach", *options,
            )
            yield cluster
        finally:
            for process in cluster.processes:
                process.kill()
                process.wait()
            cluster.run_command(
                "cluster", "down", "--data-dir", cluster.directory, "--force", check=False
            )


def is_process_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def open_connection(port=GATEWAY_PORT, user="acme", database="shop", timeout=40, **options):
    return pymysql.connect(
        host="127.0.0.1", port=port, user=user, password="secret", database=database,
        autocommit=True, read_timeout=timeout, **options,
    )


def run_query(connection, statement, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return cursor.fetchall()


def try_query(statement, **options):
    """Returns the rows from a new connection, or the error as text."""
    try:
        with open_connection(**options) as connection:
            return run_query(connection, statement)
    except pymysql.MySQLError as error:
        return f"error {error.args}"


def wait_until(predicate, timeout=20):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"predicate is still false: timeout={timeout}s")
        time.sleep(0.05)


def report_result(expected, actual):
    print(f"expected {expected} got {actual}")
    sys.exit(0 if expected == actual else 1)


with start_cluster("--no-start", server_count=2) as cluster:
    for server in ("s0", "s1"):
        with open(cluster.directory / server / "tenantdb.toml", "a") as file:
            file.write('\n[change_log]\nsegment_size = "1MiB"\n' + ("" if IS_CONTROL else 'retention_size = "2MiB"\n'))
    cluster.run_command("cluster", "up", "--data-dir", cluster.directory, "--detach")
    cluster.create_account()
    cluster.stop_member("s1")
    assert try_query("INSERT INTO orders (id) VALUES (1)") == ()
    cluster.stop_member("s0")
    cluster.start_member("s1")
    cluster.run_command("account", "recover", "acme", "--server", "s1", "--accept-data-loss")
    with open_connection(BASE_PORT + 1) as connection:
        for _ in range(150):
            run_query(connection, "REPLACE INTO orders VALUES (0, %s)", (os.urandom(300_000),))
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: time.sleep(1) or cluster.run_command(
            "log", "show", "acme", "shop", "--from", 3, "--to", 3, check=False).stderr.count("oldest"), 35)
    cluster.start_member("s0")
    time.sleep(9)
    print("".join((cluster.directory / "s0/log").read_text().splitlines(True)[-6:]))
    status = cluster.run_command("status", check=False)
    print(status.stdout)
report_result("is_set_aside=True", f"is_set_aside={'owner lacks' in status.stdout + status.stderr}")
