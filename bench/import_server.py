"""Times `import --all` of a MariaDB server with many small accounts, and checks every row."""

import argparse
import json
import statistics
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from harness import Cluster, MariaDb
from harness.hosted_account import (BINLOG_OPTIONS, HostedAccount, read_import_result,
                                    start_import_command)
from import_account import SOURCE_OPTIONS


def create_account(arguments: argparse.Namespace, source: MariaDb) -> HostedAccount:
    account = HostedAccount(source)
    account.execute(*(
        f"CREATE TABLE t{index} (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT) SELECT "
        f"TO_BASE64(RANDOM_BYTES(750)) AS body FROM seq_1_to_{arguments.rows}"
        for index in range(arguments.tables)))
    return account


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--databases", type=int, default=2500)
    parser.add_argument("--tables", type=int, default=4, help="in each database")
    parser.add_argument("--rows", type=int, default=20, help="of 1 kB, in each table")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--directory", default="/var/tmp")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, closing(
        MariaDb(Path(directory) / "source", *BINLOG_OPTIONS, *SOURCE_OPTIONS)
    ) as source, closing(
        Cluster(Path(directory) / "cluster", server_count=2, settings={"threads": 8})
    ) as cluster, ThreadPoolExecutor(16) as executor:
        cluster.start()
        accounts = list(executor.map(
            lambda _: create_account(arguments, source), range(arguments.databases)))
        result = read_import_result(start_import_command(
            source, "--cluster", cluster.directory, "--all", "--jobs", arguments.jobs))
        query = " UNION ALL ".join(
            f"SELECT COUNT(*), SUM(CRC32(body) + id) FROM t{index}"
            for index in range(arguments.tables))

        def has_equal_rows(account: HostedAccount) -> bool:
            return (account.execute(query, port=cluster.servers[0].sql_port)
                    == account.execute_as_administrator(query))

        equal_count = sum(executor.map(has_equal_rows, accounts))
    pauses = sorted(account["write_pause_ms"] or 0 for account in result["accounts"])
    print(json.dumps({
        "seconds": round(result["duration_ms"] / 1000, 1),
        "accounts_per_second": round(len(accounts) * 1000 / result["duration_ms"], 1),
        "states": Counter(account["state"] for account in result["accounts"]),
        "equal_count": equal_count,
        "retry_count": len(result["retries"]),
        "median_pause_ms": round(statistics.median(pauses)),
        "p99_pause_ms": round(pauses[len(pauses) * 99 // 100]),
        "max_pause_ms": round(pauses[-1]),
    }))
    raise SystemExit(equal_count != len(accounts))


if __name__ == "__main__":
    main()
