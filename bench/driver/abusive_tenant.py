"""The standard server's commit latency beside one account that takes all the resources it can."""

import base64
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from typing import Callable

from driver.cpus import use_cpus
from driver.options import STANDARD_RATE, Figures, Options
from driver.systems import TenantDb
from harness.load import PASSWORD, Group, make_group
from harness.sql import Connection, open_connection, query_rows, query_value

CONNECTION_COUNT = 32
ARCHIVE_BYTES = 300_000_000
ROWS_PER_INSERT = 200
ROW_BYTES = 1000
SCAN_STATEMENT = "SELECT COUNT(*), SUM(LENGTH(payload)) FROM archive"


def measure_beside_statement(
    options: Options, neighbours: Group, connect: Callable[[], Connection],
    run_statement: Callable[[Connection], object], connection_count: int,
) -> tuple[float, int, float]:
    """Returns the neighbours' p99, and the count and seconds of the `run_statement` calls."""
    stop_event = threading.Event()

    def repeat_until_stopped() -> int:
        statement_count = 0
        with connect() as connection:
            while not stop_event.is_set():
                run_statement(connection)
                statement_count += 1
        return statement_count

    start_time = time.monotonic()
    with ThreadPoolExecutor(max(1, connection_count)) as executor:
        with use_cpus(options.environment.cpu_plan.get_client_cpus()):
            futures = [executor.submit(repeat_until_stopped) for _ in range(connection_count)]
        try:
            report = options.run_load(neighbours, seed=random.getrandbits(63))
        finally:
            stop_event.set()
    return (
        report["groups"]["shop"]["latency_ms"]["p99"],
        sum(future.result() for future in futures), time.monotonic() - start_time,
    )


def make_insert_statement() -> str:
    payloads = (base64.b64encode(os.urandom(ROW_BYTES * 3 // 4)) for _ in range(ROWS_PER_INSERT))
    return "INSERT INTO uploads (payload) VALUES " + ",".join(
        f"('{payload.decode()}')" for payload in payloads
    )


def measure_abusive_tenant(options: Options) -> Figures:
    """Runs the neighbours alone, beside full table scans, and beside bulk inserts."""
    with closing(TenantDb(options.environment, options.copies)) as system:
        neighbours = options.make_standard_group(
            system.port, rate=options.scale_count(STANDARD_RATE)
        )
        options.prepare_groups(system, neighbours, make_group(
            "abuser", system.port, archive_bytes=options.scale_count(ARCHIVE_BYTES)
        ))
        connect = partial(open_connection, system.port, "abuser0", PASSWORD, "abuser0_d0")
        with connect() as connection:
            expected_rows = query_rows(connection, SCAN_STATEMENT)
            query_rows(
                connection, "CREATE TABLE uploads (id BIGINT AUTO_INCREMENT PRIMARY KEY,"
                " payload BLOB NOT NULL)",
            )

        def scan_archive(connection: Connection) -> None:
            rows = query_rows(connection, SCAN_STATEMENT)
            assert rows == expected_rows, f"rows={rows} expected_rows={expected_rows}"

        measure = partial(measure_beside_statement, options, neighbours, connect)
        connection_count = options.scale_count(CONNECTION_COUNT)
        measure(scan_archive, 0)  # Fills the caches and flushes the loaded data.
        alone_p99, _, _ = measure(scan_archive, 0)
        scan_p99, scan_count, scan_seconds = measure(scan_archive, connection_count)
        insert_p99, insert_count, insert_seconds = measure(
            partial(query_rows, statement=make_insert_statement()), connection_count
        )
        with connect() as connection:
            row_count = query_value(connection, "SELECT COUNT(*) FROM uploads")
        assert row_count == insert_count * ROWS_PER_INSERT, f"{row_count=} {insert_count=}"
        scan_bytes = int(expected_rows[0][1])
        return {
            "alone.p99_ms": alone_p99,
            "scans.p99_ms": scan_p99,
            "scans.p99_ratio": scan_p99 / alone_p99,
            "scans.megabytes_per_second": scan_count * scan_bytes / scan_seconds / 1e6,
            "inserts.p99_ms": insert_p99,
            "inserts.p99_ratio": insert_p99 / alone_p99,
            "inserts.megabytes_per_second": row_count * ROW_BYTES / insert_seconds / 1e6,
        }
