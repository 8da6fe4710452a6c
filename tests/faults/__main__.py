"""Checks P1 to P5 on real processes under faults. See docs/testing.md."""

import argparse
import itertools
import random
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter
from contextlib import closing
from pathlib import Path
from typing import Callable

from faults.admin import wait_until_healthy
from faults.injector import (
    DISK_FAULTS, MULTIPLE_FAULTS, NETWORK_FAULTS, SINGLE_FAULTS, FaultInjector
)
from faults.workload import Fault, Workload
from harness import Cluster

ALL_FAULTS = SINGLE_FAULTS + MULTIPLE_FAULTS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m faults", description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("directory", type=Path, help="a new directory for the cluster and the histories")
    add("--seed", type=int, default=1)
    add("--rounds", type=int, default=1, help="each round has new accounts and its own check")
    add("--accounts", type=int, default=6)
    add("--faults", type=int, default=len(ALL_FAULTS), help="faults per round")
    add("--kinds", nargs="+", choices=ALL_FAULTS, default=ALL_FAULTS, metavar="KIND",
        help="network faults require `unshare --net` as root")
    add("--fault-seconds", type=float, default=3, help="how long each fault lasts")
    add("--servers", type=int, default=3)
    add("--copies", type=int, choices=[1, 2], default=2)
    add("--max-stall", type=float, help="fail if writes stall longer after a single fault")
    add("--cluster", type=Path, help="use this running cluster, whose faults come from elsewhere")
    add("--server-names", nargs="+", default=[], help="use only these; the first must survive")
    add("--seconds", type=float, default=60, help="duration of a round with --cluster")
    return parser.parse_args()


def run_rounds(
    arguments: argparse.Namespace, cluster_directory: Path, run_faults: Callable[[], list[Fault]]
) -> list[str]:
    """Prints a summary and returns the violations."""
    counts, all_faults, violations = Counter(), [], []
    for round_index in range(arguments.rounds):
        seed = arguments.seed * 1000 + round_index
        workload = Workload(
            cluster_directory, arguments.accounts, seed, arguments.directory, arguments.server_names
        )
        with workload:
            faults = run_faults()
        result = workload.check_accounts(faults)
        counts += result.counts
        all_faults += faults
        if violations := result.violations:
            break
    for name, count in sorted(counts.items()):
        print(f"{name}: {count}")
    for kind in sorted({fault.kind for fault in all_faults}):
        stalls = [fault.longest_stall for fault in all_faults if fault.kind == kind]
        print(
            f"{kind}: count={len(stalls)} median_stall={statistics.median(stalls):.2f}s"
            f" longest_stall={max(stalls):.2f}s"
        )
    return violations + [
        f"P3: writes stalled too long: {fault}" for fault in all_faults
        if arguments.max_stall and fault.kind in SINGLE_FAULTS
        and fault.longest_stall > arguments.max_stall
    ]


def run_on_remote_cluster(arguments: argparse.Namespace) -> list[str]:
    def wait_for_faults() -> list[Fault]:
        start = time.monotonic()
        time.sleep(arguments.seconds)
        return [Fault("external", start, time.monotonic())]

    return run_rounds(arguments, arguments.cluster, wait_for_faults)


def run_on_local_cluster(arguments: argparse.Namespace) -> list[str]:
    generator = random.Random(arguments.seed)
    kinds = [kind for kind in arguments.kinds if arguments.copies == 2 or kind not in DISK_FAULTS]
    schedule = itertools.cycle(generator.sample(kinds, len(kinds)))
    use_firewall = any(kind in NETWORK_FAULTS for kind in kinds)
    if use_firewall:
        enable_private_loopback()

    def run_faults() -> list[Fault]:
        faults = []
        for kind in itertools.islice(schedule, arguments.faults):
            time.sleep(generator.uniform(0.3, 1))
            start = time.monotonic()
            print(f"{time.strftime('%T')} {kind} (monotonic {start:.2f})", file=sys.stderr)
            with getattr(injector, kind)():
                time.sleep(arguments.fault_seconds)
            wait_until_healthy(cluster.directory)
            faults.append(Fault(kind, start, time.monotonic()))
        return faults

    cluster = Cluster(
        arguments.directory / "cluster", arguments.servers, arguments.copies, etcd_member_count=3
    )
    with closing(cluster):
        injector = FaultInjector(cluster, arguments.seed, use_firewall)
        injector.start_members()
        violations = run_rounds(arguments, cluster.directory, run_faults)
    print(f"processes killed: {injector.kill_count}")
    return violations


def enable_private_loopback() -> None:
    """Refuses to install firewall rules in a network namespace that is in use."""
    if subprocess.check_output(["ip", "link", "show", "up"]):
        sys.exit("network faults require a new network namespace: run under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the cluster.
    arguments.directory.mkdir(parents=True)
    run = run_on_remote_cluster if arguments.cluster else run_on_local_cluster
    violations = run(arguments)
    print(*violations[:50], f"violations: {len(violations)}", sep="\n")
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
