"""One round of the fault test: new accounts, clients and moves, and then the check."""

import json
import math
import multiprocessing
import pickle
import random
import statistics
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Optional, Sequence

from faults.admin import read_account_state, run_json, wait_until_healthy
from faults.availability import check_errors, check_moves, check_progress, measure_stalls
from faults.checker import find_violations
from faults.clients import connect_to_server, create_schema, record_history
from faults.history import EXTERNAL_FAULT, Fault, Move
from harness.commands import CommandError, run_tenantdb
from harness.load import PASSWORD

# Small accounts spend much of each move in the cutover, and large ones in the copy.
ARCHIVE_BYTES = [0, 0, 20_000_000]
# The kind under which a round reports its longest stall outside faults.
NO_FAULT = "no_fault"


@dataclass
class RoundResult:
    violations: list[str] = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)
    faults: list[Fault] = field(default_factory=list)

    def add_result(self, other: "RoundResult") -> None:
        self.violations += other.violations
        self.counts += other.counts
        self.faults += other.faults

    def print_summary(self) -> None:
        for name, count in sorted(self.counts.items()):
            print(f"{name}: {count}")
        for kind in sorted({fault.kind for fault in self.faults}):
            stalls = [fault.longest_stall for fault in self.faults if fault.kind == kind]
            print(
                f"{kind}: count={len(stalls)} median_stall={statistics.median(stalls):.2f}s"
                f" longest_stall={max(stalls):.2f}s"
            )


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
        self._addresses = {server["name"]: server["sql_address"] for server in self._servers}
        self._stop_event = multiprocessing.Event()
        self._moves: dict[str, list[Move]] = {
            account: [] for index, account in enumerate(self._accounts) if index % 4 != 3
        }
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
            *(threading.Thread(target=move_repeatedly, args=(
                self._cluster_directory, account, list(self._addresses), self._stop_event, moves
            )) for account, moves in self._moves.items()),
        ]
        for worker in self._workers:
            worker.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._stop_event.set()
        for worker in self._workers:
            worker.join()

    def check_accounts(self, faults: list[Fault], max_stall: Optional[float]) -> RoundResult:
        """Removes the history files if nothing is wrong."""
        wait_until_healthy(self._cluster_directory)
        result = RoundResult(faults=[*faults, Fault(NO_FAULT, start=0)])
        with ProcessPoolExecutor(len(self._accounts)) as executor:
            futures = [
                executor.submit(
                    check_account, self._cluster_directory, self._servers[0]["sql_address"],
                    account, self._output_directory / account, faults, self._moves.get(account),
                )
                for account in self._accounts
            ]
            for future in futures:
                account_result, stalls = future.result()
                result.add_result(account_result)
                for fault, stall in zip(result.faults, stalls, strict=True):
                    fault.longest_stall = max(fault.longest_stall, stall)
        result.violations += [
            f"P3: a stall exceeds max_stall={max_stall}: {fault}" for fault in result.faults
            if max_stall and fault.kind != EXTERNAL_FAULT and fault.longest_stall > max_stall
        ]
        if not result.violations:
            for account in self._accounts:
                (self._output_directory / account).unlink()
        return result

    def drop_accounts(self) -> None:
        for account in self._accounts:
            self._run("account", "drop", "--purge", account)

    def _run(self, *arguments: object, **options):
        return run_tenantdb("--cluster", self._cluster_directory, *arguments, **options)

    def _record_history(self, account: str) -> None:
        history = record_history(account, self._addresses, self._seed, self._stop_event)
        (self._output_directory / account).write_bytes(pickle.dumps(history))


def move_repeatedly(
    cluster_directory: Path, account: str, servers: list[str], stop_event, moves: list[Move]
) -> None:
    """Appends to `moves` until `stop_event` is set."""
    generator = random.Random(account)
    while not stop_event.is_set():
        destination = generator.choice(servers)
        # The error stays if the command exceeds its timeout, which ends this thread.
        move = Move(time.monotonic(), math.inf, "the command did not return")
        moves.append(move)
        result = run_tenantdb(
            "--cluster", cluster_directory, "move", account, "--to", destination, "--json",
            check=False,
        )
        if result.returncode:
            move.error = f"exit_code={result.returncode} {result.stderr.strip()}"
        else:
            move.error = ""
            move.has_changed_owner = json.loads(result.stdout)["source"] != destination
        move.end = time.monotonic()
        time.sleep(0.1 if move.error else 0)


def check_account(
    cluster_directory: Path, address: str, account: str, history_path: Path, faults: list[Fault],
    moves: Optional[list[Move]],
) -> tuple[RoundResult, list[float]]:
    """Also returns the result of measure_stalls. `moves` is None if the account does not move."""
    history = pickle.loads(history_path.read_bytes())
    violations = [
        *find_violations(history, read_account_state(cluster_directory, address, account)),
        *check_errors(history, faults),
        *check_progress(history),
        *(check_moves(moves, faults) if moves is not None else []),
    ]
    try:
        run_json(cluster_directory, "verify", account)
    except CommandError as error:
        violations.append(f"P2: {error}")
    counts = Counter(
        f"{'writes' if operation.token else 'reads'} {operation.outcome.value}"
        for operation in history
    )
    counts.update(f"error {operation.error_number}" for operation in history if operation.error)
    counts.update(
        "moves failed" if move.error else "moves completed"
        for move in moves or [] if move.error or move.has_changed_owner
    )
    result = RoundResult([f"account={account} {violation}" for violation in violations], counts)
    return result, measure_stalls(history, faults)
