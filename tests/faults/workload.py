"""One round of the fault test: new accounts, clients and moves, and then the check."""

import multiprocessing
import pickle
import random
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Sequence

from faults.admin import read_account_state, run_json, wait_until_healthy
from faults.checker import find_longest_stall, find_violations
from faults.clients import connect_to_server, create_schema, record_history
from harness.commands import CommandError, run_tenantdb
from harness.load import PASSWORD

# Small accounts spend much of each move in the cutover, and large ones in the copy.
ARCHIVE_BYTES = [0, 0, 20_000_000]


@dataclass
class Fault:
    kind: str
    start: float
    end: float
    longest_stall: float = 0  # Of any account, in seconds.


@dataclass
class RoundResult:
    violations: list[str] = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)


class Workload:
    """Runs clients and moves while it is entered. Every fourth account stays where it is."""

    def __init__(
        self, cluster_directory: Path, account_count: int, seed: int, output_directory: Path,
        server_names: Sequence[str] = (),
    ) -> None:
        self._cluster_directory = cluster_directory
        self._seed = seed
        self._output_directory = output_directory
        self._accounts = [f"fault{seed}x{index}" for index in range(account_count)]
        wait_until_healthy(cluster_directory)
        servers = {row["name"]: row for row in run_json(cluster_directory, "status")["servers"]}
        self._servers = [servers[name] for name in server_names or servers]
        self._addresses = [server["sql_address"] for server in self._servers]
        self._stop_event = multiprocessing.Event()
        self._move_outcomes: list[str] = []
        for index, account in enumerate(self._accounts):
            server = self._servers[index % len(self._servers)]
            self._run("account", "create", account, "--server", server["name"], stdin=PASSWORD)
            with connect_to_server(server["sql_address"], account, timeout=120) as connection:
                create_schema(connection, ARCHIVE_BYTES[index % len(ARCHIVE_BYTES)])
        wait_until_healthy(cluster_directory)

    def __enter__(self) -> "Workload":
        self._workers = [
            *(multiprocessing.Process(target=self._record_history, args=(account,))
              for account in self._accounts),
            *(threading.Thread(target=self._move_repeatedly, args=(account,))
              for index, account in enumerate(self._accounts) if index % 4 != 3),
        ]
        for worker in self._workers:
            worker.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        for worker in self._workers:
            worker.join()

    def check_accounts(self, faults: list[Fault]) -> RoundResult:
        """Also sets each fault's stall. Drops the accounts and histories if nothing is wrong."""
        wait_until_healthy(self._cluster_directory)
        result = RoundResult(counts=Counter(self._move_outcomes))
        with ProcessPoolExecutor(len(self._accounts)) as executor:
            futures = [
                executor.submit(
                    check_account, self._cluster_directory, self._addresses[0], account,
                    self._output_directory / account, faults,
                )
                for account in self._accounts
            ]
            for future in futures:
                account_result, stalls = future.result()
                result.violations += account_result.violations
                result.counts += account_result.counts
                for fault, stall in zip(faults, stalls):
                    fault.longest_stall = max(fault.longest_stall, stall)
        if not result.violations:
            for account in self._accounts:
                self._run("account", "drop", account)
                (self._output_directory / account).unlink()
        return result

    def _run(self, *arguments: object, **options):
        return run_tenantdb("--cluster", self._cluster_directory, *arguments, **options)

    def _record_history(self, account: str) -> None:
        history = record_history(account, self._addresses, self._seed, self._stop_event)
        (self._output_directory / account).write_bytes(pickle.dumps(history))

    def _move_repeatedly(self, account: str) -> None:
        generator = random.Random(account)
        while not self._stop_event.is_set():
            destination = generator.choice(self._servers)["name"]
            result = self._run("move", account, "--to", destination, check=False)
            self._move_outcomes.append("moves failed" if result.returncode else "moves completed")
            time.sleep(0.1 if result.returncode else 0)


def check_account(
    cluster_directory: Path, address: str, account: str, history_path: Path, faults: list[Fault]
) -> tuple[RoundResult, list[float]]:
    history = pickle.loads(history_path.read_bytes())
    violations = find_violations(history, read_account_state(cluster_directory, address, account))
    try:
        run_json(cluster_directory, "verify", account)
    except CommandError as error:
        violations.append(f"P2: {error}")
    counts = Counter(
        f"{'writes' if operation.token else 'reads'} {operation.outcome.value}"
        for operation in history
    )
    if not counts["writes ok"] or not counts["reads ok"]:
        violations.append(f"the clients made no progress: {dict(counts)}")
    result = RoundResult([f"account={account} {violation}" for violation in violations], counts)
    return result, [find_longest_stall(history, fault.start, fault.end) for fault in faults]
