"""`rebalance --auto`, and the CPU limit."""

import time
from functools import partial

import pymysql
import pytest

from harness import CommandError, query_rows
from harness.background import run_in_background
from harness.writers import create_counter_account

SETTINGS = {"moves.balancing_interval": "300ms"}
BUSY_STATEMENT = "DO MD5(REPEAT(RAND(), 20000))"
LONG_STATEMENT = (
    "SET STATEMENT max_statement_time = 3 FOR "
    "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 900) "
    "SELECT SUM(a.n * b.n + c.n * d.n) FROM numbers a, numbers b, numbers c, numbers d")


def run_busy_statements(account, stop_event):
    with account.connect(server="g0") as connection:
        while not stop_event.is_set():
            query_rows(connection, BUSY_STATEMENT)


def list_balancing_moves(cluster):
    entries = cluster.run_json("audit", "list")["entries"]
    return [entry["parameters"] for entry in entries if entry["operator"] == "balancer"]


def test_cpu_limit_bounds_short_and_long_statements_after_a_move(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_counter_account(cluster, "s0")
    for text, message in [("2", "such as 150%"), ("0%", "at least 1%"), ("1.5%", "whole")]:
        with pytest.raises(CommandError, match=message):
            cluster.run("account", "limits", account.name, "--cpu", text)
    assert cluster.run_json("account", "limits", account.name, "--cpu", "10%")["cpu_percent"] == 10
    account.move_to("s1")

    def read_cpu_seconds():
        return cluster.run_json("account", "usage", account.name)["cpu_seconds"]

    def run_long_statement(stop_event):
        with account.connect(server="g0") as connection:
            query_rows(connection, LONG_STATEMENT)

    for functions in ([partial(run_busy_statements, account)] * 4, [run_long_statement]):
        start_time, start_seconds = time.monotonic(), read_cpu_seconds()
        try:
            with run_in_background(*functions):
                time.sleep(2)
                used_seconds = read_cpu_seconds() - start_seconds
                elapsed_seconds = time.monotonic() - start_time
        except pymysql.OperationalError as error:
            assert error.args[0] == 1969
        # The margin covers the burst, and time for which other programs had the CPU.
        assert 0 < used_seconds < 0.1 * elapsed_seconds + 0.3
