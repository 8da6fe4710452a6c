"""pt-online-schema-change copies a table, mirrors writes with triggers, and swaps the copy in."""

import itertools
import subprocess
import threading
from functools import partial
from random import Random

from harness import query_rows, wait_until
from harness.background import run_in_background

ROW_COUNT = 5000
WRITER_COUNT = 3


def test_table_is_altered_under_writes_and_moves(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = cluster.create_account(server="s0")
    expected = dict.fromkeys(range(ROW_COUNT), 0)
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)",
        "INSERT INTO shop.t VALUES " + ", ".join(f"({key}, 0)" for key in expected))
    destinations = itertools.cycle(["s1", "s0"])
    has_written = threading.Event()

    def write_rows(writer_index, stop_event):
        random = Random(writer_index)
        with account.connect("shop", "g0") as connection:
            while not stop_event.is_set():
                key = random.randrange(writer_index, ROW_COUNT + 100, WRITER_COUNT)
                if key not in expected:
                    query_rows(connection, f"INSERT INTO t (id, n) VALUES ({key}, 1)")
                    expected[key] = 1
                elif random.random() < 0.2:
                    query_rows(connection, f"DELETE FROM t WHERE id = {key}")
                    del expected[key]
                else:
                    query_rows(connection, f"UPDATE t SET n = n + 1 WHERE id = {key}")
                    expected[key] += 1
                has_written.set()

    def move_account(stop_event):
        while not stop_event.wait(0.05):
            account.move_to(next(destinations))

    first_epoch = account.get_status()["epoch"]
    with run_in_background(
            move_account, *(partial(write_rows, index) for index in range(WRITER_COUNT))):
        wait_until(has_written.is_set, "a write has committed")
        result = subprocess.run(
            ["pt-online-schema-change", "--execute", "--alter=ADD note TEXT, ADD INDEX (n)",
             "--chunk-size=200", "--sleep=0.02", "--no-version-check", "--recursion-method=none",
             f"h=127.0.0.1,P={cluster.get_member('g0').sql_port},u={account.name},"
             f"p={account.password},D=shop,t=t"], capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert account.get_status()["epoch"] > first_epoch
    assert account.execute("SELECT id, n, note FROM shop.t") == [
        (key, value, None) for key, value in sorted(expected.items())]
    assert account.execute("SHOW TABLES FROM shop") == [("t",)]
    account.verify()
