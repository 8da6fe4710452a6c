"""Concurrent stored programs draw each number of a counter once, under moves and failovers.

TENANTDB_HISTORY_ROUNDS repeats the moves and the faults.
"""

import itertools
import os
import time
from collections import Counter
from pathlib import Path
from typing import Callable

import pytest

from harness import Cluster, wait_until
from harness.background import run_in_background
from harness.shop import wait_for_standby
from histories.calls import (
    Call, CallClient, CallRecord, create_workload, find_call_violations, list_workloads,
)
from histories.injector import AccountInjector

CLIENTS_PER_WORKLOAD = 3
FAILOVERS = ["fail_over", "fail_over_behind_gateway"]
for_each_engine = pytest.mark.parametrize("engine", ["InnoDB", "MyISAM"])


def wait_for_calls(clients: list[CallClient]) -> None:
    """Waits until a call of each workload that starts after now has succeeded."""
    now = time.monotonic()
    workloads = {client.workload for client in clients}
    wait_until(lambda: workloads == {
        client.workload for client in clients
        for call in client.calls[-20:] if call.start > now and not call.error
    }, "each workload has made progress")


def record_calls(cluster: Cluster, engine: str, faults: list[str]) -> list[CallRecord]:
    account = cluster.create_account(server="s0")
    workloads = list_workloads(engine)
    for workload in workloads:
        create_workload(account, workload)
    wait_for_standby(account)
    clients = [CallClient(account, workload, index)
               for workload in workloads for index in range(CLIENTS_PER_WORKLOAD)]
    injector = AccountInjector(cluster, seed=1, use_firewall=False)
    destinations = itertools.cycle(cluster.servers)
    failovers = []
    with run_in_background(*(client.run_until for client in clients)):
        for _ in range(int(os.environ.get("TENANTDB_HISTORY_ROUNDS", 1))):
            for _ in range(7):
                wait_for_calls(clients)
                account.move_to(next(destinations).name)
            for kind in faults:
                wait_for_calls(clients)
                wait_for_standby(account)
                start = time.monotonic()
                injector.inject_fault(account, kind)
                wait_for_calls(clients)
                failovers.append((start, time.monotonic()))
    assert account.verify()["match"]
    return [
        CallRecord(
            workload,
            [call for client in clients if client.workload == workload for call in client.calls],
            account.execute(f"SELECT token, number FROM {workload.name}.ledger"),
            account.execute(f"SELECT value FROM {workload.name}.counter")[0][0], failovers)
        for workload in workloads]


def list_violations(records: list[CallRecord]) -> list[str]:
    print("calls by error:", Counter(call.error for record in records for call in record.calls))
    return [f"{record.workload.name}: {violation}"
            for record in records for violation in find_call_violations(record)]


@for_each_engine
def test_call_history(make_cluster: Callable[..., Cluster], engine: str) -> None:
    violations = list_violations(record_calls(make_cluster(gateway_count=1), engine, FAILOVERS))
    assert not violations, "\n".join(violations[:20])


@for_each_engine
@pytest.mark.skipif("OLD_TENANTDB" not in os.environ, reason="OLD_TENANTDB is not set")
def test_checker_finds_the_lost_update_of_release_0_4_0(
    make_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch, engine: str
) -> None:
    monkeypatch.setenv("TENANTDB_BUILD", str(Path(os.environ["OLD_TENANTDB"]).parent))
    violations = list_violations(record_calls(make_cluster(gateway_count=1), engine, []))
    lost_updates = [violation for violation in violations if "lost update" in violation]
    print(*lost_updates, sep="\n")
    assert lost_updates


@pytest.mark.parametrize("expected, second_call, ledger, counter", [
    (None, Call("b", 2, 3, reply=[2]), [("a", 1), ("b", 2)], 2),
    ("lost update", Call("b", 0, 3, reply=[1]), [("a", 1), ("b", 1)], 1),
    ("reply differs", Call("b", 2, 3, reply=[2]), [("a", 1)], 1),
    ("reply differs", Call("b", 2, 3, reply=[2]), [("a", 1), ("b", 2), ("b", 3)], 3),
    ("reply differs", Call("b", 4, 6, error=1213), [("a", 1), ("b", 2)], 2),
    ("unexpected error", Call("b", 2, 3, error=1213), [("a", 1)], 1),
    ("row that no client", Call("b", 2, 3, reply=[2]), [("a", 1), ("b", 2), ("c", 3)], 3),
    ("lower number", Call("b", -2, -1, reply=[2]), [("a", 1), ("b", 2)], 2),
])
def test_checker_finds_planted_violation(expected, second_call, ledger, counter) -> None:
    record = CallRecord(list_workloads("InnoDB")[0], [Call("a", 0, 1, reply=[1]), second_call],
                        ledger, counter, failovers=[(4, 5)])
    assert [violation[:len(expected or "")] for violation in find_call_violations(record)] == (
        [expected] if expected else [])
