"""Runs many seeds in parallel: cd tests && python3 -m differential --seeds 2000"""

import argparse
import sys
import tempfile
from contextlib import ExitStack
from functools import partial
from multiprocessing import Pool
from pathlib import Path

from differential.runner import Endpoint, Report, run_seed
from harness import Cluster, MariaDb


def start_servers(stack: ExitStack) -> tuple[Endpoint, Endpoint]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="differential-")))
    mariadb = MariaDb(directory / "mariadb")
    stack.callback(mariadb.close)
    cluster = Cluster(directory / "cluster", server_count=1)
    stack.callback(cluster.close)
    cluster.start()
    account = cluster.create_account()
    return (Endpoint(mariadb.port, mariadb.user, mariadb.password),
            Endpoint(cluster.servers[0].sql_port, account.name, account.password))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=100, help="number of seeds")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    total = Report()
    with ExitStack() as stack:
        oracle, subject = start_servers(stack)
        pool = stack.enter_context(Pool(arguments.processes))
        for report in pool.imap(partial(run_seed, oracle, subject), seeds):
            total.merge(report)
            for difference in report.differences:
                print(difference, flush=True)
    print(f"{total.statement_counts.total()} statements, {total.error_count} expected errors, "
          f"{total.row_count} rows, {len(total.differences)} differences")
    for counts in (total.statement_counts, total.known_counts):
        print(", ".join(f"{name}: {count}" for name, count in counts.most_common()))
    return 1 if total.differences else 0


if __name__ == "__main__":
    sys.exit(main())
