"""Times a file of statements on tenantdb and on MariaDB, and compares their rows.

Usage: PYTHONPATH=tests /usr/bin/python3 bench/queries.py [FILE] [--scale N] [--filter PATTERN]

Both servers have one copy and 1 GiB of cache, write a row log and sync every commit. In FILE, a
line `-- name` starts a case, whose statements end with `;` at the end of a line. The case `setup`
creates the tables, and `{scale}` stands for the scale. In any other case, the statements after a
line `-- undo` are not timed; they restore the tables, and may select rows to compare.
Exits with 1 if any rows differ.
"""

import argparse
import re
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster, Connection, MariaDb, query_rows
from harness.tenant import Tenant

MARIADB_OPTIONS = (
    "--innodb-buffer-pool-size=1G", "--innodb-log-file-size=256M", "--log-bin=binlog",
    "--binlog-format=ROW", "--sync-binlog=1", "--innodb-flush-log-at-trx-commit=1",
    "--tmp-table-size=64M", "--max-heap-table-size=64M",
)
MIN_RUN_COUNT = 3
MAX_RUN_COUNT = 21
SECONDS_PER_CASE = 0.5
# The target allows no statement that exceeds both.
MAX_RATIO = 3
MAX_EXEMPT_MS = 5


@dataclass
class Case:
    name: str
    timed_statements: list[str]
    undo_statements: list[str]


@dataclass
class Comparison:
    name: str
    tenantdb_ms: float
    mariadb_ms: float
    are_rows_equal: bool

    def get_ratio(self) -> float:
        return self.tenantdb_ms / self.mariadb_ms

    def misses_target(self) -> bool:
        return self.get_ratio() > MAX_RATIO and self.tenantdb_ms > MAX_EXEMPT_MS

    def __str__(self) -> str:
        return (f"{self.get_ratio():8.2f} {self.tenantdb_ms:12.2f} {self.mariadb_ms:11.2f}  "
                f"{self.name}{'' if self.are_rows_equal else '  DIFFERENT ROWS'}")


def read_cases(path: Path, scale: int) -> list[Case]:
    text = path.read_text(encoding="utf-8-sig").replace("{scale}", str(scale))
    cases: list[Case] = []
    for name, body in re.findall(r"^-- (.+)\n((?:(?!-- ).*\n?)*)", text, re.MULTILINE):
        statements = [part for part in re.split(r";\s*$", body, flags=re.MULTILINE) if part.strip()]
        if name == "undo":
            cases[-1].undo_statements = statements
        else:
            cases.append(Case(name, statements, []))
    return cases


def run_statements(connection: Connection, statements: list[str]) -> list[list[str]]:
    return [sorted(map(repr, query_rows(connection, statement))) for statement in statements]


def compare_case(case: Case, connections: list[Connection]) -> Comparison:
    """The servers alternate. Their first run only fills the caches."""
    times: list[list[float]] = [[] for _ in connections]
    results = []
    while len(times[0]) <= MIN_RUN_COUNT or (
            len(times[0]) <= MAX_RUN_COUNT and sum(times[0] + times[1]) < SECONDS_PER_CASE):
        for connection, server_times in zip(connections, times):
            start = time.perf_counter()
            rows = run_statements(connection, case.timed_statements)
            server_times.append(time.perf_counter() - start)
            results.append(rows + run_statements(connection, case.undo_statements))
    own_ms, peer_ms = (1000 * statistics.median(server_times[1:]) for server_times in times)
    return Comparison(case.name, own_ms, peer_ms, results[0::2] == results[1::2])


def print_summary(comparisons: list[Comparison]) -> None:
    print("   ratio  tenantdb ms  MariaDB ms")
    print(*sorted(comparisons, key=Comparison.get_ratio), sep="\n")
    ratios = [comparison.get_ratio() for comparison in comparisons]
    print(f"case_count={len(ratios)} geometric_mean={statistics.geometric_mean(ratios):.3f} "
          f"worst_ratio={max(ratios):.2f} "
          f"miss_count={sum(comparison.misses_target() for comparison in comparisons)}")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("file", nargs="?", type=Path, default=Path(__file__).with_suffix(".sql"))
    parser.add_argument("--scale", type=int, default=1, help="multiplies the row counts")
    parser.add_argument("--filter", default="", help="runs the cases whose names match")
    arguments = parser.parse_args()
    cases = read_cases(arguments.file, arguments.scale)
    if not cases or cases[0].name != "setup":
        parser.error(f"the first case is not `setup`: file={arguments.file}")
    selected_cases = [case for case in cases[1:] if re.search(arguments.filter, case.name)]
    if not selected_cases:
        parser.error(f"no case matches: filter={arguments.filter}")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        mariadb = stack.enter_context(closing(MariaDb(directory / "mariadb", *MARIADB_OPTIONS)))
        cluster = stack.enter_context(closing(Cluster(directory / "cluster", server_count=1)))
        cluster.start()
        tenants = [
            Tenant.create_in_account(cluster.create_account()), Tenant.create_in_mariadb(mariadb)
        ]
        connections = [tenant.connect() for tenant in tenants]
        for connection in connections:
            run_statements(connection, cases[0].timed_statements)
        comparisons = [compare_case(case, connections) for case in selected_cases]
    print_summary(comparisons)
    return 0 if all(comparison.are_rows_equal for comparison in comparisons) else 1


if __name__ == "__main__":
    sys.exit(main())
