"""Moves a busy account between the servers of a temporary three-server cluster."""

import json
import tempfile
from contextlib import closing
from pathlib import Path

from driver.cpus import ALL_CPUS
from harness import Account, Cluster
from harness.load import (
    PASSWORD, create_accounts, create_dataset, format_event, make_group, run_load
)

DESTINATIONS = ["s1", "s2", "s0"]


def run_demo(cluster: Cluster) -> None:
    scale = min(1, len(ALL_CPUS) / 16)
    port = cluster.servers[0].sql_port
    neighbours = make_group(
        "shop", port, account_count=round(250 * scale), database_count=10,
        connection_count=round(1024 * scale), rate=round(17000 * scale),
    )
    mover = make_group(
        "mover", port, database_count=40, active_database_count=1, workload="transaction",
        archive_bytes=round(300e6 * scale), connection_count=32, rate=round(3000 * scale),
    )
    print(
        f"Loading s0 with {10 * neighbours['account_count']} databases, and the account mover0"
        f" with 40 databases and {mover['archive_bytes'] / 1e6:.0f} MB"
    )
    for group in (neighbours, mover):
        create_accounts(cluster, group)
    create_dataset(neighbours, mover)

    print(
        f"Moving mover0 while it commits {mover['rate']} transactions/s"
        f" and its neighbours {neighbours['rate']}"
    )
    moves = [format_event(cluster, "move", "mover0", "--to", name) for name in DESTINATIONS]
    report = run_load(neighbours, mover, event_commands=moves, event_count=len(moves), duration=0)
    clients = report["groups"]["mover"]
    for name, event, stall in zip(DESTINATIONS, report["events"], clients["event_stalls_ms"]):
        move = json.loads(event["output"])
        print(
            f"  to {name}: copied {move['bytes_copied'] / 1e6:.0f} MB in"
            f" {move['duration_ms'] / 1000:.2f} s; client-side write stall {stall:.1f} ms"
        )
    errors = clients["errors"] | report["groups"]["shop"]["errors"]
    if errors:
        raise SystemExit(f"Clients saw errors: {errors}")
    print("No client saw an error, and the data holds each acknowledged write exactly once")

    Account(cluster, "mover0", PASSWORD).verify()
    print("Verification passed: replaying the change logs reproduces every copy of mover0")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="tenantdb-demo-", dir="/var/tmp") as directory:
        settings = {"threads": min(8, len(ALL_CPUS))}
        with closing(Cluster(Path(directory) / "cluster", settings=settings)) as cluster:
            print("Starting three servers and etcd")
            cluster.start()
            run_demo(cluster)


if __name__ == "__main__":
    main()
