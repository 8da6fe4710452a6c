"""Checks a recorded history of stateful sessions, first under moves alone, then under faults.

tests/faults covers plain reads and writes. This test covers what a session carries between
statements: locks, savepoints, snapshots, variables, prepared statements and temporary tables.
TENANTDB_HISTORY_ROUNDS repeats both phases, TENANTDB_HISTORY_SEED varies the faults, and
TENANTDB_HISTORY_MAX_STALL bounds a client's wait for one write in a fault, in seconds. With
TENANTDB_HISTORY_SATURATE, a neighbour keeps an event loop of each server busy, so that sessions
change loops. TENANTDB_HISTORY_SETTINGS is a JSON object of server settings, and
TENANTDB_HISTORY_COMBINED_FAULTS the number of faults in a round of the scenario `combined`.
"""

import contextlib
import ctypes
import functools
import itertools
import json
import os
import random
import subprocess
import threading
import time
from collections import Counter
from typing import Any, Callable, Iterator

import pymysql
import pytest

from faults.admin import wait_until_healthy
from faults.injector import MULTIPLE_FAULTS
from harness import Account, Cluster, wait_until
from harness.background import run_in_background
from histories.checker import find_longest_stalls, find_violations
from histories.clients import create_clients, create_schema, wait_for_progress
from histories.combined_faults import CombinedFault
from histories.extended_clients import create_extended_clients
from histories.injector import (
    CUTOVER_FAULTS, FAILOVER_FAULTS, HANDOVER_FAULTS, HARMLESS_FAULTS, AccountInjector
)
from histories.planted import check_planted_violations
from histories.record import GATEWAY, WRITE_KINDS, Fault, Record, Rows

# Except for cut_link, a fault of tests/faults that needs one server hits the owner.
SCENARIOS = {
    "process": ["terminate_owner", *CUTOVER_FAULTS, "cancel_move", "drain_owner", "damage_log"],
    "storage": ["pause_server", "erase_disk", "restore_disk", "kill_etcd", "pause_etcd",
                "stop_etcd", "kill_everything"],
    "network": ["isolate_server", "mute_server", "deafen_server", "isolate_destination",
                "cut_link", "isolate_etcd"],
    "single_copy": [*CUTOVER_FAULTS, "cancel_move", "drain_owner"],
    "handover": HANDOVER_FAULTS,
    "failover": FAILOVER_FAULTS * 3,
    "combined": ["combined"] * int(os.environ.get("TENANTDB_HISTORY_COMBINED_FAULTS", 3)),
}
SERVER_NAMES = ["s0", "s1", "s2"]
MAX_CUTOVER_STALL_SECONDS = 2  # Promise P3.
CLONE_NEWNET = 0x40000000


@pytest.fixture(params=SCENARIOS)
def scenario(request: pytest.FixtureRequest) -> Iterator[str]:
    """Runs the network scenario in a private network namespace."""
    if request.param != "network":
        yield request.param
        return
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("network faults require root")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield request.param
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


def describe_fault(
    kind: str, start: float, target: str, killed_members: list[str], copy_count: int
) -> Fault:
    members = [GATEWAY, *SERVER_NAMES]
    affected_members, stalled_members = members, [target]
    if kind in HARMLESS_FAULTS:
        affected_members = stalled_members = []
    elif kind == "stop_etcd":
        affected_members = []
    elif kind in ("terminate_owner", "kill_gateway", "pause_gateway"):
        affected_members = [target]
    if kind in MULTIPLE_FAULTS or (copy_count == 1 and kind in CUTOVER_FAULTS):
        stalled_members = members
    elif kind == "cut_link":
        stalled_members = [member for member in members if member != GATEWAY]
    return Fault(
        kind, start, time.monotonic(), affected_members, killed_members, stalled_members,
        server_fault_count=len(killed_members),
    )


def read_rows(account: Account) -> Rows:
    rows: Rows = {kind: {} for kind in WRITE_KINDS}
    for kind in WRITE_KINDS:
        for token, *row in account.execute(f"SELECT token, id, value FROM checking.{kind}"):
            rows[kind].setdefault(token, []).append(tuple(row))
    return rows


def saturate_loop(neighbour: Account, stop_event: threading.Event) -> None:
    digits = "(VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9))"
    tables = ", ".join(f"{digits} AS digits{index}" for index in range(7))
    while not stop_event.is_set():
        with contextlib.suppress(pymysql.Error):  # The faults hit the neighbour too.
            neighbour.execute(f"SELECT SUM(RAND()) FROM {tables}")


def test_session_histories(scenario: str, make_cluster: Callable[..., Cluster]) -> None:
    seed = int(os.environ.get("TENANTDB_HISTORY_SEED", 1))
    copy_count = 1 if scenario == "single_copy" else 2
    cluster = make_cluster(
        start=False, gateway_count=1, copies=copy_count,
        settings=json.loads(os.environ.get("TENANTDB_HISTORY_SETTINGS", "{}")),
        server_count=4 if scenario == "combined" else 3,
        etcd_member_count=3 if scenario in ("storage", "network") else 1,
    )
    injector = AccountInjector(cluster, seed, use_firewall=scenario == "network")
    injector.start_members()
    cluster.get_member(GATEWAY).start()
    account = cluster.create_account(server="s0")
    create_schema(account)
    wait_until_healthy(cluster.directory)
    follower = cluster.spawn("log", "show", f"{account.name}/checking", "--follow", "--json")
    followed_log: list[Any] = []
    threading.Thread(
        target=lambda: followed_log.extend(map(json.loads, follower.stdout)), daemon=True
    ).start()

    destinations = itertools.cycle(SERVER_NAMES)
    snapshot_path = cluster.directory / "snapshot"
    clients, generator, faults = create_clients(account), random.Random(seed), []
    if scenario == "combined":
        clients += create_extended_clients(account)
    (writer,) = (client for client in clients if (client.member, client.kind) == (GATEWAY, "plain"))
    neighbour_loads = [
        functools.partial(saturate_loop, cluster.create_account(server=name))
        for name in SERVER_NAMES if "TENANTDB_HISTORY_SATURATE" in os.environ
    ]
    with run_in_background(*(client.run_until for client in clients), *neighbour_loads):
        wait_for_progress(clients)
        snapshot = cluster.run_json("snapshot", "create", account.name, "--output", snapshot_path)
        for _ in range(int(os.environ.get("TENANTDB_HISTORY_ROUNDS", 1))):
            for _ in range(6 if scenario == "combined" else 21):
                account.move_to(next(destinations))
                time.sleep(generator.uniform(0, 0.1))
            print("loop migrations:", [
                server.read_metrics()["tenantdb_connection_migrations_total"]
                for server in cluster.servers
            ])
            for kind in SCENARIOS[scenario]:
                wait_until_healthy(cluster.directory)
                if kind == "combined":
                    faults.append(CombinedFault(account, generator).inject_fault())
                else:
                    start = time.monotonic()
                    pids = {member: member.pid for member in [*cluster.servers, *cluster.gateways]}
                    target = injector.inject_fault(account, kind, writer)
                    killed = [member.name for member, pid in pids.items() if member.pid != pid]
                    faults.append(describe_fault(kind, start, target.name, killed, copy_count))
                wait_for_progress(clients)
                faults[-1].end = time.monotonic()

    logs = {database: account.read_change_log(database) for database in ["checking", "savings"]}
    assert follower.poll() is None, follower.communicate()[1]
    wait_until(lambda: len(followed_log) >= len(logs["checking"]), "the follower has caught up")
    restored_sequence = generator.randint(snapshot["sequence"], logs["checking"][-1]["sequence"])
    cluster.run(
        "restore", "restored", "--snapshot", snapshot_path, "--to-sequence", restored_sequence
    )
    record = Record(
        history=[operation for client in clients for operation in client.history],
        faults=faults,
        rows=read_rows(account),
        balances=[account.execute(f"SELECT amount FROM {name}.balance")[0][0] for name in logs],
        logs=logs, followed_log=list(followed_log), restored_sequence=restored_sequence,
        restored_rows=read_rows(Account(cluster, "restored", account.password)),
    )
    stalls = find_longest_stalls(record)
    print("operations by error:", Counter(operation.error for operation in record.history))
    print("longest stalls:", {kind: round(seconds, 2) for kind, seconds in stalls.items()})
    slowest = max(record.history, key=lambda operation: operation.end - operation.start)
    print(f"longest operation: {slowest.token} {slowest.end - slowest.start:.2f}s")
    violations = find_violations(record)
    assert not violations, "\n".join(violations[:20])
    assert account.verify()["match"]
    assert stalls["move"] <= MAX_CUTOVER_STALL_SECONDS
    assert max(stalls.values()) <= float(os.environ.get("TENANTDB_HISTORY_MAX_STALL", "inf"))
    if scenario == "process":  # All scenarios have the same checker.
        check_planted_violations(record)
