"""Measures the throughput of single kinds of statements, each on a new cluster with two copies."""

import argparse
import random
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from driver.cpus import CpuPlan, get_steal_seconds, use_cpus
from driver.systems import Environment, TenantDb
from harness import Account
from harness.load import LoadError, create_dataset, make_group, run_load
from harness.sql import query_rows
from large_commits import make_inserts

CPU_PLAN = CpuPlan(8)
ITEMS_TABLE = ("CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, number INT,"
               " payload LONGBLOB, KEY (number))")
TRIGGER_SETUP = [
    ITEMS_TABLE, "CREATE TABLE audit (id INT PRIMARY KEY, number INT)",
    "CREATE TRIGGER increment BEFORE INSERT ON items FOR EACH ROW SET NEW.number = NEW.number + 1",
    "CREATE TRIGGER copy AFTER INSERT ON items FOR EACH ROW"
    " INSERT INTO audit VALUES (NEW.id, NEW.number)",
]
SCAN_SETUP = [ITEMS_TABLE.replace("LONGBLOB", "VARCHAR(200)"), *make_inserts(10, 10_000, 100)]


@dataclass(frozen=True)
class Load:
    """Each client repeats `statement` in an account of its own."""

    setup_statements: list[str]
    statement: str
    units_per_statement: float  # Megabytes, rows or iterations.
    client_count: int = 1


def make_insert_load(row_count: int, value_bytes: int, client_count: int) -> Load:
    (statement,) = make_inserts(1, row_count, value_bytes)
    return Load([ITEMS_TABLE], statement, len(statement) / 1e6, client_count)


def make_procedure_load(body: str, iteration_count: int) -> Load:
    return Load([
        *SCAN_SETUP, "CREATE FUNCTION add_one(x INT) RETURNS INT DETERMINISTIC RETURN x + 1",
        "CREATE PROCEDURE run_loop() BEGIN DECLARE i, total BIGINT DEFAULT 0;"
        f" WHILE i < {iteration_count} DO {body}; SET i = i + 1; END WHILE; END",
    ], "CALL run_loop()", iteration_count)


def make_loads() -> dict[str, Load]:
    return {
        "bulk_mb": make_insert_load(8000, 100, client_count=1),
        "large_row_mb": make_insert_load(1, 8_000_000, client_count=1),
        "parallel_wide_mb": make_insert_load(100, 10_000, client_count=8),
        "numeric_scan_rows": Load(SCAN_SETUP, (
            "SELECT SUM((number * 3 + id) % 7 + ABS(number - id) DIV 5"
            " + CASE WHEN number & 1 THEN id * 2 ELSE id - 1 END + GREATEST(id, number) % 11)"
            " FROM items WHERE number + id > 10 AND (number % 13 <> 0 OR id % 3 = 0)"), 100_000),
        "string_scan_rows": Load(SCAN_SETUP, (
            "SELECT SUM(LENGTH(CONCAT(UPPER(payload), REPLACE(payload, 'a', 'bb')))"
            " + LOCATE('ff', REVERSE(payload)) + LENGTH(TRIM(SUBSTRING(payload, 5))))"
            " FROM items WHERE payload NOT LIKE '%abcd%'"), 100_000),
        "loop_iterations": make_procedure_load("SET total = total + i % 7", 100_000),
        "query_loop_iterations": make_procedure_load(
            "SELECT add_one(number) INTO total FROM items WHERE id = i + 1", 10_000),
        "trigger_rows": Load(TRIGGER_SETUP, make_inserts(1, 1000, 20)[0], 1000),
    }


def repeat_statement(account: Account, load: Load, seconds: float) -> float:
    """Returns the units per second, after one untimed statement."""
    with account.connect("shop") as connection:
        query_rows(connection, load.statement)
        start_time, statement_count = time.monotonic(), 0
        while time.monotonic() < start_time + seconds:
            query_rows(connection, load.statement)
            statement_count += 1
        return statement_count * load.units_per_statement / (time.monotonic() - start_time)


def measure_load(system: TenantDb, load: Load, seconds: float) -> float:
    accounts = [system.cluster.create_account(server="s0") for _ in range(load.client_count)]
    for account in accounts:
        account.execute("CREATE DATABASE shop", "USE shop", *load.setup_statements)
    with ThreadPoolExecutor(load.client_count) as executor:
        return sum(executor.map(lambda account: repeat_statement(account, load, seconds), accounts))


def measure_point_reads(system: TenantDb, seconds: float) -> float:
    group = make_group("reader", system.port, workload="point_read", account_count=8,
                       archive_bytes=4 << 20, connection_count=128)
    system.create_accounts(group)
    create_dataset(group)
    report = run_load(group, duration=seconds)["groups"]["reader"]
    if report["errors"]:
        raise LoadError(f"clients saw errors: {report['errors']}")
    return float(report["operations_per_second"])


def main() -> None:
    random.seed(1)
    loads = make_loads()
    names = ["point_reads", *loads]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loads", nargs="+", choices=names, default=names)
    parser.add_argument("--seconds", type=float, default=10, help="duration of each load")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the servers.
    for name in arguments.loads:
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, closing(
            TenantDb(Environment(Path(directory) / "cluster", CPU_PLAN, {}), copies=2)
        ) as system, use_cpus(CPU_PLAN.get_client_cpus()):
            start_time, start_steal = time.monotonic(), get_steal_seconds()
            rate = (measure_load(system, loads[name], arguments.seconds) if name in loads
                    else measure_point_reads(system, arguments.seconds))
            steal_cpus = (get_steal_seconds() - start_steal) / (time.monotonic() - start_time)
            # An account without its standby commits faster, which invalidates the rate.
            degraded_count = len(system.cluster.run_json("status")["degraded_accounts"])
            metrics = system.cluster.servers[0].read_metrics()
            print(f"{name}: per_second={rate:.1f} steal_cpus={steal_cpus:.2f}"
                  f" degraded_accounts={degraded_count}"
                  f" standby_removals={metrics['tenantdb_standby_removals_total']:.0f}", flush=True)


if __name__ == "__main__":
    main()
