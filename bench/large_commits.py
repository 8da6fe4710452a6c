"""Times large transactions, and the small writes of the same and of another account beside them."""

import argparse
import multiprocessing
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Callable

from harness import Account, Cluster
from harness.sql import open_connection, query_rows

PROBE_INTERVAL_SECONDS = 0.002
STOP_EVENT = multiprocessing.Event()


def make_inserts(statement_count: int, row_count: int, value_bytes: int) -> list[str]:
    rows = ",".join(
        f"({random.getrandbits(24)},'{random.randbytes(value_bytes // 2).hex()}')"
        for _ in range(row_count)
    )
    return [f"INSERT INTO items (number, payload) VALUES {rows}"] * statement_count


# Each load is its untimed and its timed statements.
LOADS: dict[str, Callable[[], tuple[list[str], list[str]]]] = {
    "idle": lambda: ([], ["DO SLEEP(2)"]),
    "update": lambda: (make_inserts(100, 10_000, 100), ["UPDATE items SET number = number + 1"]),
    "row": lambda: ([], ["INSERT INTO items VALUES (1, 0, REPEAT('a', 60000000))"]
                    + ["UPDATE items SET number = number + 1"] * 2),
    "narrow-1": lambda: ([], make_inserts(60, 8000, 100)),
    "narrow-3": lambda: ([], make_inserts(20, 24_000, 100)),
    "narrow-9": lambda: ([], make_inserts(6, 80_000, 100)),
    "wide-1": lambda: ([], make_inserts(150, 100, 10_000)),
    "wide-3": lambda: ([], make_inserts(50, 300, 10_000)),
    "wide-5": lambda: ([], make_inserts(30, 500, 10_000)),
}


def run_probe(port: int, name: str, password: str) -> str:
    latencies = []
    with open_connection(port, name, password, "shop") as connection:
        while not STOP_EVENT.wait(PROBE_INTERVAL_SECONDS):
            start_time = time.monotonic()
            query_rows(connection, "INSERT INTO probe VALUES ()")
            latencies.append(1000 * (time.monotonic() - start_time))
    latencies.sort()
    return (f"{name}_p99_ms={latencies[len(latencies) * 99 // 100]:.1f}"
            f" {name}_max_ms={latencies[-1]:.0f}")


def measure_load(load: str, account: Account, probed_accounts: list[Account]) -> None:
    untimed_statements, timed_statements = LOADS[load]()
    account.execute(
        "DROP TABLE IF EXISTS items",
        "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, number INT, payload LONGBLOB,"
        " KEY (number))", *untimed_statements, database="shop",
    )
    STOP_EVENT.clear()
    port = account.cluster.servers[0].sql_port
    with ProcessPoolExecutor(len(probed_accounts)) as executor:
        probes = [executor.submit(run_probe, port, probed.name, probed.password)
                  for probed in probed_accounts]
        time.sleep(1)
        start_time = time.monotonic()
        try:
            account.execute(*timed_statements, database="shop")
            seconds = time.monotonic() - start_time
            time.sleep(0.3)
        finally:
            STOP_EVENT.set()
        print(f"{load}: seconds={seconds:.2f}", *(probe.result() for probe in probes), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--neighbour", action="store_true", help="another account writes too")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, closing(
        Cluster(Path(directory) / "cluster", server_count=2, settings={"threads": 8})
    ) as cluster:
        cluster.start()
        accounts = [cluster.create_account(name, server="s0")
                    for name in ["own", "neighbour"][:1 + arguments.neighbour]]
        for account in accounts:
            account.execute("CREATE DATABASE shop",
                            "CREATE TABLE shop.probe (id BIGINT AUTO_INCREMENT PRIMARY KEY)")
        for load in arguments.loads:
            measure_load(load, accounts[0], accounts)


if __name__ == "__main__":
    main()
