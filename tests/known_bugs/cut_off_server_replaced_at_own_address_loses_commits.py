#!/usr/bin/python3
"""A hung one-copy server that was replaced at its advertised address acknowledges commits when it resumes.

Promises P1 and P3. The original cannot reach etcd. No --force is given. A proxy stands for a service address. CONTROL=1 starts no replacement.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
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


class Proxy:
    """Forwards TCP connections from `listen_port` to `target_port`."""

    def __init__(self, listen_port, target_port):
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        self.target_port = target_port
        self.is_forwarding = True
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.target_port))
                for pair in ((client, server), (server, client)):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if self.is_forwarding:
                    target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


PROXY_PORT = BASE_PORT + 60

IMAGE_PORT = BASE_PORT + 10

with start_cluster("--no-start", "--copies", 1, server_count=2) as cluster:
    proxy = Proxy(PROXY_PORT, BASE_PORT + 20)
    config_path = cluster.directory / "s0" / "tenantdb.toml"
    config_path.write_text(
        config_path.read_text().replace("[rpc]\n", f'[rpc]\nadvertise = "127.0.0.1:{PROXY_PORT}"\n')
    )
    etcd_proxy = Proxy(PROXY_PORT + 1, BASE_PORT + 80)
    direct_config = config_path.read_text()
    config_path.write_text(direct_config.replace(f":{BASE_PORT + 80}", f":{PROXY_PORT + 1}"))
    cluster.run_command("cluster", "up", "--data-dir", cluster.directory, "--detach")
    cluster.create_account()
    connection = open_connection(BASE_PORT, timeout=5)
    run_query(connection, "INSERT INTO orders (id) VALUES (1)")
    acknowledged_ids = [1]
    cluster.send_signal("s0", signal.SIGSTOP)
    etcd_proxy.is_forwarding = False
    if not IS_CONTROL:
        image_directory = cluster.directory / "s0_image"
        subprocess.run(["cp", "-a", "--sparse=always", cluster.directory / "s0", image_directory], check=True)
        # The documented step for a file copy. A block-level image needs none.
        (image_directory / "data/wal/durable-end").unlink()
        (image_directory / "tenantdb.toml").write_text(direct_config)
        proxy.target_port = IMAGE_PORT + 20
        cluster.processes.append(subprocess.Popen(
            [TENANTDB, "server", "--config", image_directory / "tenantdb.toml",
             "--set", f"sql.listen=127.0.0.1:{IMAGE_PORT}",
             "--set", f"rpc.listen=127.0.0.1:{IMAGE_PORT + 20}",
             "--set", f"admin.listen=127.0.0.1:{IMAGE_PORT + 40}"], stderr=subprocess.DEVNULL))
        time.sleep(6)
        if try_query("INSERT INTO orders (id) VALUES (2)", port=IMAGE_PORT, timeout=5) == ():
            acknowledged_ids.append(2)
    final_port = IMAGE_PORT if 2 in acknowledged_ids else BASE_PORT
    cluster.send_signal("s0", signal.SIGCONT)
    with contextlib.suppress(pymysql.MySQLError):
        for row_id in range(3, 500):
            run_query(connection, f"INSERT INTO orders (id) VALUES ({row_id})")
            acknowledged_ids.append(row_id)
    time.sleep(3)
    stored_ids = {row[0] for row in run_query(open_connection(final_port), "SELECT id FROM orders")}
    print(f"acknowledged_count={len(acknowledged_ids)} stored_count={len(stored_ids)} final_port={final_port}")
report_result("lost_count=0", f"lost_count={len(set(acknowledged_ids) - stored_ids)}")
