"""Checks P1 to P5 on real processes under faults. See docs/testing.md."""

import argparse
import itertools
import signal
import sys
import time
from contextlib import closing
from pathlib import Path
from typing import Callable

from faults.history import EXTERNAL_FAULT, Fault
from faults.injector import (
    ALL_FAULTS, DISK_FAULTS, NETWORK_FAULTS, SECOND_FAILURES, FaultInjector, make_schedule,
)
from faults.partitions import enable_private_loopback
from faults.workload import RoundResult, Workload
from harness import Cluster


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
    add("--kinds", nargs="+", choices=ALL_FAULTS + SECOND_FAILURES, default=ALL_FAULTS,
        metavar="KIND", help="network faults require `unshare --net` as root")
    add("--fault-seconds", type=float, default=3, help="how long each fault lasts")
    add("--servers", type=int, default=3)
    add("--copies", type=int, choices=[1, 2, 3], default=2)
    add("--stage-all", action="store_true", help="stage every transaction as if it were large")
    add("--max-stall", type=float, help="fail if a client stalls longer, in seconds")
    add("--cluster", type=Path, help="use this running cluster, whose faults come from elsewhere")
    add("--server-names", nargs="+", default=[], help="use only these; the first must survive")
    add("--seconds", type=float, default=60, help="duration of a round with --cluster")
    return parser.parse_args()


def run_rounds(
    arguments: argparse.Namespace, cluster_directory: Path, run_faults: Callable[[], list[Fault]]
) -> list[str]:
    """Prints a summary and returns the violations."""
    total = RoundResult()
    for round_index in range(arguments.rounds):
        seed = arguments.seed * 1000 + round_index
        workload = Workload(
            cluster_directory, arguments.accounts, seed, arguments.directory, arguments.server_names
        )
        with workload:
            faults = run_faults()
        total.add_result(workload.check_accounts(faults, arguments.max_stall))
        if total.violations:
            break
        workload.drop_accounts()
    total.print_summary()
    return total.violations


def run_on_remote_cluster(arguments: argparse.Namespace) -> list[str]:
    def wait_for_faults() -> list[Fault]:
        start = time.monotonic()
        time.sleep(arguments.seconds)
        return [Fault(EXTERNAL_FAULT, start, time.monotonic())]

    return run_rounds(arguments, arguments.cluster, wait_for_faults)


def run_on_local_cluster(arguments: argparse.Namespace) -> list[str]:
    kinds = [kind for kind in arguments.kinds if arguments.copies > 1 or kind not in DISK_FAULTS]
    schedule = make_schedule(kinds, arguments.seed)
    if use_firewall := any(kind in NETWORK_FAULTS for kind in kinds):
        enable_private_loopback()
    with closing(Cluster(
        arguments.directory / "cluster", arguments.servers, arguments.copies, etcd_member_count=3,
        settings={"storage.min_staged_size": 0} if arguments.stage_all else None,
    )) as cluster:
        injector = FaultInjector(cluster, arguments.seed, use_firewall, copy_count=arguments.copies)
        injector.start_members()
        violations = run_rounds(arguments, cluster.directory, lambda: injector.run_faults(
            itertools.islice(schedule, arguments.faults), arguments.fault_seconds
        ))
    print(f"processes killed: {injector.kill_count}")
    return violations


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
