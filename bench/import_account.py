"""Imports a busy account from MariaDB, beside `mariadb-dump | mariadb`, and moves it back."""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any, Callable

from harness import Cluster, MariaDb
from harness.hosted_account import BINLOG_OPTIONS, HostedAccount, read_import_result
from harness.import_faults import STEPS, VICTIMS, ImportProxies
from harness.import_load import (MAX_WRITER_COUNT, WriteRecord, create_ledgers, find_violations,
                                 run_writers)
from harness.tenant import Tenant

SOURCE_OPTIONS = ("--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1",
                  "--innodb-buffer-pool-size=4G", "--innodb-log-file-size=256M",
                  "--max-binlog-size=128M", "--binlog-expire-logs-seconds=120")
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


def measure_transfer(
    arguments: argparse.Namespace, account: HostedAccount, neighbour: HostedAccount,
    ports: list[int], run_transfer: Callable[[], Any],
) -> dict[str, Any]:
    """The account's writers start at the first of `ports`, and end at the second."""
    neighbour_port = neighbour.source.port
    with run_writers(neighbour, [neighbour_port], arguments.neighbour_rate, 8) as neighbour_record:
        with run_writers(account, ports, arguments.rate, WRITER_COUNT) as record:
            time.sleep(arguments.warmup_seconds)
            start_time = time.monotonic()
            result = run_transfer()
    commits = [commit for commit in record.acknowledged.values() if commit[1] > start_time]
    switch_seconds = min(reply_time for at, _, reply_time in commits if at == ports[1]) - start_time
    violations = (find_violations(account, ports[1], record)
                  + find_violations(neighbour, neighbour_port, neighbour_record))
    return {
        "seconds_to_switch": round(switch_seconds, 2),
        "source_commit_rate": round(sum(at == ports[0] for at, _, _ in commits) / switch_seconds),
        "switch_pause_ms": round(get_switch_pause(record, ports) * 1000),
        "longest_pause_ms": round(record.get_longest_pause() * 1000),
        "neighbour_pause_ms": round(neighbour_record.get_longest_pause() * 1000),
        "neighbour_error_count": neighbour_record.error_counts.total(),
        "violations": violations,
        "errors": record.error_counts,
        "bytes_copied": result["bytes_copied"],
        "write_pause_ms": result["write_pause_ms"] and round(result["write_pause_ms"]),
        "phase_ms": {name: round(value) for name, value in result["phase_ms"].items()},
    }


def get_switch_pause(record: WriteRecord, ports: list[int]) -> float:
    """Returns the longest time of any writer between its last old and its first new reply."""
    replies: dict[tuple[int, int], list[float]] = defaultdict(list)
    for entry_id, (port, _, reply_time) in record.acknowledged.items():
        replies[entry_id % MAX_WRITER_COUNT, port].append(reply_time)
    return max(min(replies[writer, ports[1]]) - max(replies[writer, ports[0]])
               for writer in range(WRITER_COUNT))


def clear_ledgers(account: HostedAccount, port: int) -> None:
    for database in account.databases:
        account.execute(f"DELETE FROM {database}.entries",
                        f"UPDATE {database}.balances SET amount = 0", port=port)


def measure_both_directions(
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
    if arguments.dump:
        report["dump_seconds"] = time_dump(account, cluster)
    report["import"] = measure_transfer(
        arguments, account, neighbour, [source.port, port], partial(run_import, account))
    account.run_import(cluster)  # This waits for the seal.
    if not arguments.kill:
        clear_ledgers(account, port)
        clear_ledgers(neighbour, source.port)
        if arguments.export:
            account.drop_at_source()
        start_command = account.start_export if arguments.export else account.start_rollback
        report["export" if arguments.export else "rollback"] = measure_transfer(
            arguments, account, neighbour, [port, source.port],
            lambda: read_import_result(start_command(cluster)))
    cluster.run("verify", account.name)
    return report


def run_trial(arguments: argparse.Namespace, victim: str = "", step: str = "") -> bool:
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, closing(
        MariaDb(Path(directory) / "source", *BINLOG_OPTIONS, *SOURCE_OPTIONS)
    ) as source, closing(
        Cluster(Path(directory) / "cluster", server_count=2, settings={"threads": 8})
    ) as cluster:

        def run_import(account: HostedAccount) -> Any:
            return (proxies.import_with_kill(account, victim, step) if victim
                    else account.run_import(cluster, "--reverse-replication"))

        if victim:
            proxies = ImportProxies(source, cluster)
        cluster.start()
        report = measure_both_directions(arguments, source, cluster, run_import)
    print(json.dumps(({"victim": victim, "step": step} if victim else {}) | report), flush=True)
    return not any(part["violations"] for part in report.values() if isinstance(part, dict))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--databases", type=int, default=40)
    parser.add_argument("--megabytes", type=int, default=300)
    parser.add_argument("--row-bytes", type=int, default=1000, help="at most 1365")
    parser.add_argument("--small-tables", type=int, default=9, help="in each database, beside 3")
    parser.add_argument("--rate", type=int, default=3000, help="transactions/s of the account")
    parser.add_argument("--neighbour-rate", type=int, default=500, help="at MariaDB")
    parser.add_argument("--warmup-seconds", type=float, default=2)
    parser.add_argument("--dump", action="store_true", help="also time a dump of the idle account")
    parser.add_argument("--export", action="store_true", help="return by export, not by rollback")
    parser.add_argument("--directory", default="/var/tmp")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--kill", nargs="+", choices=VICTIMS, help="run once for each of --steps")
    parser.add_argument("--steps", nargs="+", choices=STEPS, default=list(STEPS))
    arguments = parser.parse_args()
    trials = list(itertools.product(arguments.kill or [], arguments.steps))
    results = [run_trial(arguments, *trial) for trial in trials or [("", "")] * arguments.repeats]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
