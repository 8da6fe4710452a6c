"""Times large transactions, and the small writes of the same and of another account beside them."""

import argparse
import multiprocessing
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Callable

from driver.cpus import CpuPlan
from driver.systems import Environment, System, TenantDb, TunedPeer
from harness.load import PASSWORD, make_group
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
    "transaction": lambda: ([], ["BEGIN", *make_inserts(100, 8000, 100), "COMMIT"]),
    "narrow-1": lambda: ([], make_inserts(60, 8000, 100)),
    "narrow-3": lambda: ([], make_inserts(20, 24_000, 100)),
    "narrow-9": lambda: ([], make_inserts(6, 80_000, 100)),
    "wide-1": lambda: ([], make_inserts(150, 100, 10_000)),
    "wide-3": lambda: ([], make_inserts(50, 300, 10_000)),
    "wide-5": lambda: ([], make_inserts(30, 500, 10_000)),
}


def execute_statements(port: int, name: str, *statements: str) -> None:
    with open_connection(port, name, PASSWORD, read_timeout=None) as connection:
        for statement in statements:
            query_rows(connection, statement)


def run_probe(port: int, name: str, password: str, database: str) -> str:
    latencies = []
    with open_connection(port, name, password, database) as connection:
        while not STOP_EVENT.wait(PROBE_INTERVAL_SECONDS):
            start_time = time.monotonic()
            query_rows(connection, "INSERT INTO probe VALUES ()")
            latencies.append(1000 * (time.monotonic() - start_time))
    latencies.sort()
    return (f"{name}_p99_ms={latencies[len(latencies) * 99 // 100]:.1f}"
            f" {name}_max_ms={latencies[-1]:.0f}")


def measure_load(load: str, port: int, account_names: list[str]) -> None:
    untimed_statements, timed_statements = LOADS[load]()
    execute = partial(execute_statements, port, account_names[0], f"USE {account_names[0]}_shop")
    execute(
        "DROP TABLE IF EXISTS items",
        "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, number INT, payload LONGBLOB,"
        " KEY (number))", *untimed_statements,
    )
    STOP_EVENT.clear()
    with ProcessPoolExecutor(len(account_names)) as executor:
        probes = [
            executor.submit(run_probe, port, name, PASSWORD, f"{name}_shop")
            for name in account_names
        ]
        time.sleep(1)
        start_time = time.monotonic()
        try:
            execute(*timed_statements)
            seconds = time.monotonic() - start_time
            time.sleep(0.3)
        finally:
            STOP_EVENT.set()
        print(f"{load}: seconds={seconds:.2f}", *(probe.result() for probe in probes), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--neighbour", action="store_true", help="another account writes too")
    parser.add_argument("--mariadb", action="store_true", help="time MariaDB instead")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        environment = Environment(Path(directory) / "data", CpuPlan(8), {})
        system: System = (TunedPeer if arguments.mariadb else TenantDb)(environment, copies=2)
        with closing(system):
            account_names = []
            for group_name in ["own", "neighbour"][:1 + arguments.neighbour]:
                system.create_accounts(make_group(group_name, system.port))
                account_names.append(name := f"{group_name}0")
                execute_statements(
                    system.port, name, f"CREATE DATABASE {name}_shop",
                    f"CREATE TABLE {name}_shop.probe (id BIGINT AUTO_INCREMENT PRIMARY KEY)",
                )
            for load in arguments.loads:
                measure_load(load, system.port, account_names)


if __name__ == "__main__":
    main()
