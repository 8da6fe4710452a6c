"""Times a move of an account with open transactions, and its small writes meanwhile."""

import argparse
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

import pymysql

from harness import Account, Cluster
from harness.sql import Connection, query_rows, query_value
from large_commits import STOP_EVENT, make_inserts, run_probe

ROW_COUNT = 500_000


@dataclass
class Case:
    statements: list[str]  # `{session}` is the session's number, from 1.
    check: str  # Runs after the move.
    expected: int
    session_count: int = 1
    other_statements: tuple[str, ...] = ()  # Another session runs them before the move.


CASES = {
    "small": Case(["BEGIN", "UPDATE items SET number = -1 WHERE id = {session}"],
                  "SELECT number FROM items WHERE id = 1", -1, session_count=900),
    "locks": Case(["BEGIN", "SELECT SUM(id) FROM items WHERE id <= 40000 LOCK IN SHARE MODE"],
                  "SELECT id FROM items WHERE id = 1 LOCK IN SHARE MODE", 1, session_count=40),
    "update": Case(["BEGIN", "UPDATE items SET number = -1"],
                   "SELECT number FROM items WHERE id = 1", -1),
    "row": Case(["BEGIN", "UPDATE items SET payload = REPEAT('a', 60000000) WHERE id = 1"],
                "SELECT LENGTH(payload) FROM items WHERE id = 1", 60_000_000),
    "temporary": Case(["CREATE TEMPORARY TABLE report SELECT * FROM items"],
                      "SELECT COUNT(*) FROM report", ROW_COUNT),
    "snapshot": Case(["START TRANSACTION WITH CONSISTENT SNAPSHOT"],
                     "SELECT LENGTH(payload) FROM items WHERE id = 1", 100,
                     other_statements=("UPDATE items SET payload = MID(payload, 2)",) * 2),
}


def time_check(case: Case, connection: Connection) -> str:
    start_time = time.monotonic()
    try:
        actual = query_value(connection, case.check)
    except pymysql.Error as error:
        return f"error={error.args[0]}"
    assert actual == case.expected, f"{actual=} {case.expected=}"
    return f"next_read_ms={1000 * (time.monotonic() - start_time):.1f}"


def measure_case(case: Case, account: Account) -> str:
    account.execute(
        "CREATE DATABASE shop", "USE shop",
        "CREATE TABLE probe (id BIGINT AUTO_INCREMENT PRIMARY KEY)",
        "CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, number INT, payload LONGBLOB)",
        *make_inserts(ROW_COUNT // 10_000, 10_000, 100),
    )
    with ExitStack() as stack:
        sessions = [stack.enter_context(account.connect("shop", "g0"))
                    for _ in range(case.session_count)]
        for number, session in enumerate(sessions, 1):
            for statement in case.statements:
                query_rows(session, statement.format(session=number))
        for statement in case.other_statements:
            account.execute(statement, database="shop")
        STOP_EVENT.clear()
        probe = stack.enter_context(ProcessPoolExecutor(1)).submit(
            run_probe, account.cluster.get_member("g0").sql_port, account.name, account.password,
            "shop",
        )
        stack.callback(STOP_EVENT.set)
        time.sleep(1)
        move = account.move_to("s1" if account.get_status()["standby"] == "s2" else "s2")
        check = time_check(case, sessions[0])
        time.sleep(0.5)
    return (f"move_ms={move['duration_ms']:.0f} write_pause_ms={move['write_pause_ms']:.1f}"
            f" {probe.result()} {check}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    for name in parser.parse_args().cases:
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, closing(
            Cluster(Path(directory) / "cluster", server_count=3, gateway_count=1)
        ) as cluster:
            cluster.start()
            figures = measure_case(CASES[name], cluster.create_account("own", server="s0"))
            print(f"{name}: {figures}", flush=True)


if __name__ == "__main__":
    main()
