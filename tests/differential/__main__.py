"""Runs many seeds in parallel: cd tests && python3 -m differential --seeds 2000"""

import argparse
import sys
import tempfile
from collections import Counter
from contextlib import ExitStack, closing
from functools import partial
from multiprocessing import Pool
from pathlib import Path
from typing import Callable, Iterator

from differential.arbiter import MySqlServer
from differential.client import Endpoint
from differential.runner import SCENARIO_NAMES, Report, run_seed
from harness import Cluster, MariaDb
from harness.isolation import IsolationChecker

# Each seed ends with `verify`, which replays the account's whole history into a scratch engine.
SEEDS_PER_ACCOUNT = 20


def start_servers(stack: ExitStack, directory: Path) -> tuple[Endpoint, Cluster]:
    mariadb = MariaDb(directory / "mariadb")
    stack.callback(mariadb.close)
    mariadb.load_time_zones()
    cluster = Cluster(directory / "cluster", server_count=1)
    stack.callback(cluster.close)
    cluster.start()
    return Endpoint(mariadb.port, mariadb.user, mariadb.password), cluster


def assign_accounts(cluster: Cluster, seeds: range) -> Iterator[tuple[Endpoint, int]]:
    for index, seed in enumerate(seeds):
        if index % SEEDS_PER_ACCOUNT == 0:
            account = cluster.create_account()
        yield Endpoint(cluster.servers[0].sql_port, account.name, account.password,
                       cluster.directory), seed


def run_job(run: Callable[[Endpoint, int], Report], job: tuple[Endpoint, int]) -> Report:
    return run(*job)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=100, help="number of seeds")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--prepared", action="store_true", help="use the binary protocol")
    parser.add_argument("--scenario", choices=SCENARIO_NAMES,
                        help="generate only this kind of statement")
    parser.add_argument("--audited", action="store_true",
                        help="generate writes, and log their rows with triggers on every table")
    parser.add_argument("--show-known", action="store_true", help="print known differences too")
    parser.add_argument("--mysqld", type=Path, help="MySQL's server, to ask about each difference")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    total = Report()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="differential-")))
        oracle, cluster = start_servers(stack, directory)
        checker = IsolationChecker(cluster.servers[0], max_cpu_ms=10)
        run = partial(run_seed, oracle, is_prepared=arguments.prepared,
                      scenario_name=arguments.scenario, is_audited=arguments.audited)
        if arguments.mysqld:
            mysql = stack.enter_context(closing(MySqlServer(arguments.mysqld, directory / "mysql")))
            run = partial(run, mysql_socket=mysql.socket_path)
        pool = stack.enter_context(Pool(arguments.processes))
        for report in pool.imap(partial(run_job, run), list(assign_accounts(cluster, seeds))):
            total.merge(report)
            for difference in report.differences:
                print(difference, flush=True)
            for difference in report.known_differences if arguments.show_known else ():
                print(f"[{difference.category}] {difference}", flush=True)
        violations = checker.list_violations()
    print(f"{total.statement_counts.total()} statements, {total.error_count} expected errors, "
          f"{total.row_count} rows, {total.dump_count} dumps, {len(total.differences)} differences")
    print(", ".join(f"{name}: {count}" for name, count in total.statement_counts.most_common()))
    known_counts = Counter((known.category, known.verdict) for known in total.known_differences)
    for (rule, verdict), count in sorted(known_counts.items()):
        print(f"{count:6} {rule} ({verdict})")
    for violation in violations:
        print(violation)
    return 1 if total.differences or violations else 0


if __name__ == "__main__":
    sys.exit(main())
