"""A transaction's snapshot, replayed on an owner that has redone a schema change."""

from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pymysql

from harness import Cluster
from harness.sql import query_rows


def test_replayed_snapshot_never_reads_a_new_index_as_empty(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(server_count=2, copies=1)
    account = cluster.create_account(server="s0")
    rows = ",".join(f"({row_id}, 0)" for row_id in range(5000))
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY, customer INT)",
        f"INSERT INTO shop.orders VALUES {rows}",
        *["UPDATE shop.orders SET customer = customer + id"] * 80,
    )
    with account.connect(server="s1") as reader, ThreadPoolExecutor(1) as executor:
        query_rows(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        account.execute("CREATE INDEX customer ON shop.orders (customer)")
        cluster.get_server("s0").kill()
        # The waiting statement opens the account before its redo has ended.
        read = executor.submit(query_rows, reader, "SELECT id FROM shop.orders WHERE customer = 80")
        cluster.get_server("s0").start()
        try:
            assert read.result() == [(1,)]
        except pymysql.OperationalError as error:
            assert error.args[0] == 1412
