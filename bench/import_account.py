"""Imports a busy account from MariaDB, and times that beside `mariadb-dump | mariadb`."""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any, Callable

from harness import Cluster, MariaDb
from harness.hosted_account import BINLOG_OPTIONS, HostedAccount
from harness.import_faults import STEPS, VICTIMS, ImportProxies
from harness.import_load import create_ledgers, find_violations, run_writers
from harness.tenant import Tenant

SOURCE_OPTIONS = ("--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1",
                  "--innodb-buffer-pool-size=4G", "--innodb-log-file-size=256M")
WRITER_COUNT = 32


def time_dump(account: HostedAccount, cluster: Cluster) -> float:
    target = cluster.create_account(server="s0")
    reader = Tenant(account.source.port, account.login, account.password, "", lambda: None)
    writer = Tenant(cluster.servers[0].sql_port, target.name, target.password, "", lambda: None)
    start_time = time.monotonic()
    with subprocess.Popen(
        [*reader.make_command("mariadb-dump"), "--single-transaction", "--databases",
         *account.databases], stdout=subprocess.PIPE,
    ) as dump:
        subprocess.run(writer.make_command("mariadb"), stdin=dump.stdout, check=True)
    seconds = time.monotonic() - start_time
    assert dump.returncode == 0
    cluster.run("account", "drop", "--purge", target.name)
    return round(seconds, 2)


def measure_import(
    arguments: argparse.Namespace, source: MariaDb, cluster: Cluster,
    run_import: Callable[[HostedAccount], Any],
) -> dict[str, Any]:
    account, neighbour = HostedAccount(source, arguments.databases), HostedAccount(source, 4)
    row_count = arguments.megabytes * 10 ** 6 // arguments.row_bytes
    create_ledgers(account, row_count // arguments.databases, arguments.row_bytes)
    create_ledgers(neighbour, 10)
    for database, index in itertools.product(account.databases, range(arguments.small_tables)):
        account.execute(f"CREATE TABLE {database}.small{index} (id SERIAL) SELECT 1 AS id")
    port = cluster.servers[1].sql_port
    report: dict[str, Any] = {}
    with run_writers(neighbour, [source.port], arguments.rate, WRITER_COUNT) as neighbour_record:
        with run_writers(account, [source.port, port], arguments.rate, WRITER_COUNT) as record:
            if not arguments.kill:
                report["dump_seconds"] = time_dump(account, cluster)
            start_time = time.monotonic()
            result = run_import(account)
    commits = [commit for commit in record.acknowledged.values() if commit[1] > start_time]
    switch_seconds = min(reply_time for at, _, reply_time in commits if at == port) - start_time
    account.run_import(cluster)  # This waits for the seal.
    cluster.run("verify", account.name)
    return report | {
        "seconds_to_switch": round(switch_seconds, 2),
        "source_commit_rate": round(sum(at != port for at, _, _ in commits) / switch_seconds),
        "client_pause_ms": round(record.get_longest_pause() * 1000),
        "neighbour_pause_ms": round(neighbour_record.get_longest_pause() * 1000),
        "neighbour_error_count": neighbour_record.error_counts.total(),
        "violations": find_violations(account, port, record)
        + find_violations(neighbour, source.port, neighbour_record),
        "errors": record.error_counts,
        "bytes_copied": result["bytes_copied"],
        "write_pause_ms": result["write_pause_ms"] and round(result["write_pause_ms"]),
        "phase_ms": {name: round(value) for name, value in result["phase_ms"].items()},
    }


def run_trial(arguments: argparse.Namespace, victim: str = "", step: str = "") -> bool:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, closing(
        MariaDb(Path(directory) / "source", *BINLOG_OPTIONS, *SOURCE_OPTIONS)
    ) as source, closing(
        Cluster(Path(directory) / "cluster", server_count=2, settings={"threads": 8})
    ) as cluster:
        run_import = partial(HostedAccount.run_import, cluster=cluster)
        if victim:
            proxies = ImportProxies(source, cluster)
            run_import = partial(proxies.import_with_kill, victim=victim, step=step)
        cluster.start()
        report = measure_import(arguments, source, cluster, run_import)
    print(json.dumps(({"victim": victim, "step": step} if victim else {}) | report), flush=True)
    return not report["violations"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--databases", type=int, default=40)
    parser.add_argument("--megabytes", type=int, default=300)
    parser.add_argument("--row-bytes", type=int, default=1000, help="at most 1365")
    parser.add_argument("--small-tables", type=int, default=9, help="in each database, beside 3")
    parser.add_argument("--rate", type=int, default=1000, help="transactions/s of each account")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--kill", nargs="+", choices=VICTIMS, help="run once for each of --steps")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=list(STEPS))
    arguments = parser.parse_args()
    trials = list(itertools.product(arguments.kill or [], arguments.steps))
    results = [run_trial(arguments, *trial) for trial in trials or [("", "")] * arguments.repeats]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
