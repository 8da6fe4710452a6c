"""Checks that writes beyond a link's capacity, beside moves and a rebuild, change no role.

The accounts are on s0 with their standbys on s1, and all move to s2. One further account loses its
third copy on s3, and rebuilds it on s2. Requires: root, under `unshare --net`.
"""

import argparse
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pymysql

from driver.link_limits import limit_links, remove_link_limits, start_servers_in_groups
from faults.partitions import enable_private_loopback
from harness import Account, Cluster
from harness.polling import wait_until
from harness.sql import query_rows

SERVER_COUNT = 4
CONNECTIONS_PER_ACCOUNT = 4
MAX_PAUSE_MS = 2000
# The first two bound the disk space of a run at 1 Gbit/s.
SETTINGS = {"archive.url": "", "change_log.retention_size": "16MiB", "threads": 4}
# Only s3 fails, unless the owner is killed.
REACTION_PATTERN = re.compile(r".*(?:removed the standby|the account has no standby|took over).*")


@dataclass(frozen=True)
class Case:
    link_megabits: int
    load_percent: int
    kills_owner: bool

    @property
    def row_bytes(self) -> int:
        return min(1000 * self.link_megabits, 500_000)

    def get_commit_interval(self, connection_count: int) -> float:
        """A commit has both images of its row."""
        offered_bytes_per_second = 1250 * self.link_megabits * self.load_percent
        return connection_count * 2 * self.row_bytes / offered_bytes_per_second


class Writer(threading.Thread):
    """Updates one row through the gateway at a fixed rate, and skips the turns that it misses."""

    def __init__(self, account: Account, row_id: int, start_time: float, interval: float) -> None:
        super().__init__(daemon=True)
        self.account, self.row_id = account, row_id
        self.start_time, self.interval = start_time, interval
        self.stop_event = threading.Event()
        self.commit_count = 0
        self.max_latency = 0.0
        self.errors: list[str] = []

    def run(self) -> None:
        while not self.stop_event.is_set():
            try:
                self._update_row()
            except pymysql.MySQLError as error:
                self.errors.append(str(error))
                time.sleep(0.2)

    def _update_row(self) -> None:
        with self.account.connect("shop", "g0") as connection:
            while not self.stop_event.wait(self.start_time - time.monotonic()):
                begin_time = time.monotonic()
                query_rows(connection,
                           f"UPDATE items SET version = version + 1 WHERE id = {self.row_id}")
                self.commit_count += 1
                self.max_latency = max(self.max_latency, time.monotonic() - begin_time)
                self.start_time = max(self.start_time + self.interval, time.monotonic())

    def count_lost_commits(self) -> int:
        with self.account.connect("shop", "g0") as connection:
            rows = query_rows(connection, f"SELECT version FROM items WHERE id = {self.row_id}")
        return max(0, self.commit_count - int(rows[0][0]))


def create_account(cluster: Cluster, name: str, row_sizes: list[int]) -> Account:
    account = cluster.create_account(name, "s0")
    account.execute(
        "CREATE DATABASE shop", "USE shop",
        "CREATE TABLE items (id INT PRIMARY KEY, version INT, payload LONGBLOB)",
        *(f"INSERT INTO items VALUES ({row_id}, 0, x'{os.urandom(byte_count).hex()}')"
          for row_id, byte_count in enumerate(row_sizes)))
    return account


def wait_for_all_copies(cluster: Cluster, timeout: float) -> None:
    wait_until(lambda: not cluster.run_json("status", check=False)["degraded_accounts"],
               "every account has all its copies", timeout)


def create_accounts(cluster: Cluster, case: Case, account_count: int) -> list[Account]:
    """Returns the accounts to move, and then the one to rebuild."""
    row_sizes = [case.row_bytes] * CONNECTIONS_PER_ACCOUNT + [1_000_000] * 2
    for server in ("s2", "s3"):
        cluster.run("drain", server)
    with ThreadPoolExecutor(4) as executor:
        accounts = list(executor.map(
            lambda index: create_account(cluster, f"shop{index}", row_sizes), range(account_count)))
    accounts.append(create_account(cluster, "rebuilt", row_sizes + [1_000_000] * 20))
    wait_for_all_copies(cluster, 60)
    cluster.run("drain", "s3", "--cancel")
    cluster.run("account", "placement", "rebuilt", "--copies", 3)
    wait_until(lambda: "s3" in accounts[-1].get_status()["copies"], "s3 has the third copy")
    cluster.run("drain", "s2", "--cancel")
    return accounts


def list_reactions(cluster: Cluster, log_lengths: list[int]) -> list[str]:
    """Returns the log lines of role changes that the loss of s3 does not explain."""
    return [line for server, length in zip(cluster.servers, log_lengths)
            for line in REACTION_PATTERN.findall(server.read_log(), length) if "s3" not in line]


def wait_for_moves(commands: list["subprocess.Popen[str]"], timeout: float) -> list[Any]:
    """Returns the reports of the completed ones."""
    deadline = time.monotonic() + timeout
    reports = []
    for command in commands:
        with suppress(subprocess.TimeoutExpired):
            output, errors = command.communicate(timeout=max(0.1, deadline - time.monotonic()))
            if command.returncode == 0:
                reports.append(json.loads(output))
            else:
                print(errors.strip()[-300:], file=sys.stderr)
    return reports


def run_case(cluster: Cluster, case: Case, arguments: argparse.Namespace) -> list[str]:
    """Prints the figures, and returns the violations."""
    start_servers_in_groups(cluster)
    accounts = create_accounts(cluster, case, arguments.accounts)
    limit_links(SERVER_COUNT, case.link_megabits,
                1000 * arguments.queue_kilobytes or max(1250 * case.link_megabits, 150_000))
    log_lengths = [len(server.read_log()) for server in cluster.servers]
    rows = list(itertools.product(range(CONNECTIONS_PER_ACCOUNT), accounts))
    interval, start_time = case.get_commit_interval(len(rows)), time.monotonic() + 0.5
    writers = [Writer(account, row_id, start_time + index * interval / len(rows), interval)
               for index, (row_id, account) in enumerate(rows)]
    for writer in writers:
        writer.start()
    time.sleep(2)
    cluster.get_server("s3").kill()
    commands = [cluster.spawn("move", account.name, "--to", "s2", "--json")
                for account in accounts[:-1]]
    time.sleep(arguments.seconds)
    committed_bytes = 2 * case.row_bytes * sum(writer.commit_count for writer in writers)
    figures: dict[str, Any] = {
        "goodput_percent": round(committed_bytes / (time.monotonic() - start_time)
                                 / (1250 * case.link_megabits)),
        "moves_under_load": sum(command.poll() == 0 for command in commands),
    }
    reactions = list_reactions(cluster, log_lengths)
    if case.kills_owner:
        cluster.get_server("s0").kill()
    for writer in writers:
        writer.stop_event.set()
    end_time = time.monotonic()
    for writer in writers:
        writer.join(30)
    violations = []
    if not case.kills_owner:
        moves = wait_for_moves(commands, arguments.timeout)
        figures["seconds_to_complete"] = round(time.monotonic() - end_time, 1)
        figures["max_pause_ms"] = round(max((move["write_pause_ms"] or 0 for move in moves),
                                            default=0))
        violations += ["incomplete moves"] * (len(moves) < len(commands))
        violations += ["long pause"] * (figures["max_pause_ms"] >= MAX_PAUSE_MS)
        figures["completed_moves"] = len(moves)
        try:
            wait_for_all_copies(cluster, arguments.timeout)
        except TimeoutError:
            violations.append("missing copies")
        reactions = list_reactions(cluster, log_lengths)
    try:
        figures["lost_commits"] = sum(writer.count_lost_commits() for writer in writers)
        violations += ["lost commits"] * (figures["lost_commits"] > 0)
    except pymysql.MySQLError as error:
        violations.append(f"an account does not serve: {error}")
    errors = [error for writer in writers for error in writer.errors]
    figures |= {"role_changes": len(reactions),
                "commits_alone": sum("commits_alone=true" in line for line in reactions),
                "client_errors": len(errors),
                "max_commit_seconds": round(max(writer.max_latency for writer in writers), 1)}
    for line in reactions[:3] + errors[:1]:
        print(line, file=sys.stderr)
    print(case, *(f"{name}={value}" for name, value in figures.items()), flush=True)
    return violations + ["role changes"] * bool(reactions)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--link-megabits", type=int, nargs="+", default=[100, 1000])
    parser.add_argument("--load-percent", type=int, nargs="+", default=[50, 80, 100, 150, 300])
    parser.add_argument("--kill-owner", action="store_true", help="at the end of the load")
    parser.add_argument("--accounts", type=int, default=50)
    parser.add_argument("--seconds", type=float, default=20, help="of load beside the moves")
    parser.add_argument("--timeout", type=float, default=120, help="for the moves after the load")
    parser.add_argument("--queue-kilobytes", type=int, default=0,
                        help="of each link; by default 10 ms, and at least 150 kB")
    parser.add_argument("--log-directory", type=Path, help="keeps the logs of the last case")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the servers.
    enable_private_loopback()
    failure_count = 0
    for megabits, percent in itertools.product(arguments.link_megabits, arguments.load_percent):
        with tempfile.TemporaryDirectory() as directory, closing(Cluster(
            Path(directory) / "cluster", SERVER_COUNT, gateway_count=1, settings=SETTINGS
        )) as cluster:
            violations = run_case(cluster, Case(megabits, percent, arguments.kill_owner), arguments)
            remove_link_limits()
            if violations:
                failure_count += 1
                print("FAILED:", "; ".join(violations), flush=True)
            for server in cluster.servers if arguments.log_directory else []:
                (arguments.log_directory / f"{server.name}.log").write_text(server.read_log())
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
