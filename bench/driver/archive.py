"""The archive's lag, and what it costs."""

import dataclasses
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from typing import Any

from driver.comparisons import SETTLE_SECONDS, make_load_group, measure_load
from driver.options import Figures, Options, Results
from driver.systems import TenantDb
from harness import wait_until
from harness.load import Group

LAG_SAMPLE_SECONDS = 0.5
DRAIN_TIMEOUT_SECONDS = 120
SYSTEM_SETTINGS: dict[str, dict[str, Any]] = {"archive": {}, "no-archive": {"archive.url": ""}}


def read_lag(system: TenantDb) -> float:
    return system.cluster.servers[0].read_metrics()["tenantdb_archive_lag_seconds"]


def sample_max_lag(system: TenantDb, stopped: threading.Event) -> float:
    max_lag = 0.0
    while not stopped.wait(LAG_SAMPLE_SECONDS):
        max_lag = max(max_lag, read_lag(system))
    return max_lag


def wait_until_archived(system: TenantDb) -> None:
    """Keeps one system's uploads out of the next run."""
    wait_until(lambda: read_lag(system) == 0, timeout=DRAIN_TIMEOUT_SECONDS)
    time.sleep(SETTLE_SECONDS)


def measure_run(options: Options, system: TenantDb, group: Group) -> Figures:
    server = system.cluster.servers[0]
    start_bytes = server.read_metrics()["tenantdb_archive_uploaded_bytes_total"]
    stopped = threading.Event()
    # Both systems answer the sampler, so that it does not count as a cost of the archive.
    with ThreadPoolExecutor() as pool:
        max_lag = pool.submit(sample_max_lag, system, stopped)
        try:
            figures = measure_load(options, system, group)
        finally:
            stopped.set()
    wait_until_archived(system)
    uploaded_bytes = server.read_metrics()["tenantdb_archive_uploaded_bytes_total"] - start_bytes
    return figures | {"max_lag_seconds": max_lag.result(), "uploaded_mib": uploaded_bytes / 2**20}


def measure_archive(options: Options, **fields: Any) -> Results:
    """Runs autocommit writes on a cluster with an archive and on one without, alternately."""
    with ExitStack() as stack:
        systems = {}
        for name, settings in SYSTEM_SETTINGS.items():
            environment = dataclasses.replace(
                options.environment, directory=options.environment.directory / name,
                settings=options.environment.settings | settings)
            system = stack.enter_context(closing(TenantDb(environment, options.copies)))
            group = make_load_group(options, system, **fields)
            options.prepare_groups(system, group)
            wait_until_archived(system)
            systems[name] = system, group
        results: Results = {name: [] for name in systems}
        for _ in range(options.repeat_count):
            for name, (system, group) in systems.items():
                results[name].append(measure_run(options, system, group))
    return results
