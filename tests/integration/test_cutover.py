"""What a cutover does not wait for: etcd, and confirmations of catalog lookups."""

import json
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql
import pytest

from harness import query_rows, query_value, wait_until
from harness.background import run_in_background

# The paused destination must keep its role, and commits must wait for it without an error.
SETTINGS = {"replication.standby_timeout": "20s", "replication.lease_duration": "30s"}


@pytest.mark.parametrize("frozen_member_count", [2, 3], ids=["no_majority", "frozen"])
def test_cutover_needs_no_etcd(make_cluster, frozen_member_count):
    cluster = make_cluster(etcd_member_count=3, gateway_count=1, settings=SETTINGS)
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    source, destination = cluster.servers[0], cluster.get_server(account.get_status()["standby"])
    frozen_members = cluster.etcd_members[:frozen_member_count]
    writer, transaction = (account.connect("shop", server="g0") for _ in range(2))
    query_rows(transaction, "BEGIN")
    query_rows(transaction, "INSERT INTO orders VALUES (-1)")
    # A gateway cannot replay a named lock, so it survives only if the hand-over carries it.
    assert query_value(transaction, "SELECT GET_LOCK('checkout', 0)") == 1
    inserted_ids = []

    def insert_rows(stop_event):
        while not stop_event.wait(0.002):
            query_rows(writer, f"INSERT INTO orders VALUES ({len(inserted_ids)})")
            inserted_ids.append(len(inserted_ids))

    with run_in_background(insert_rows):
        destination.pause()
        move = cluster.spawn("move", account.name, "--to", destination.name, "--json")
        wait_until(lambda: "move started" in source.read_log())
        for member in frozen_members:
            member.pause()
        destination.resume()
        wait_until(lambda: "move completed" in source.read_log())
        row_count = len(inserted_ids)
        wait_until(lambda: len(inserted_ids) > row_count + 10)
    assert query_value(transaction, "SELECT RELEASE_LOCK('checkout')") == 1
    query_rows(transaction, "COMMIT")
    with account.connect("shop", server=destination.name) as connection:
        assert query_value(connection, "SELECT COUNT(*) FROM orders") == len(inserted_ids) + 1

    for member in frozen_members:
        member.resume()
    assert json.loads(move.communicate()[0])["state"] == "completed"
    assert account.get_owner() == destination.name
    account.verify()


def test_a_cold_catalog_needs_no_confirmation_before_an_autocommit_write(make_cluster):
    def count_wal_bytes():
        return cluster.servers[0].read_metrics()["tenantdb_wal_written_bytes_total"]

    cluster = make_cluster(server_count=2, settings=SETTINGS)
    account = cluster.create_account(server="s0")
    writer, in_transaction, connection = (account.connect() for _ in range(3))
    query_rows(connection, "CREATE DATABASE shop")
    # A schema change empties the catalog cache, as a change of owner does.
    query_rows(connection, "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    cluster.servers[1].pause()
    wal_bytes = count_wal_bytes()
    query_rows(in_transaction, "BEGIN")

    with ThreadPoolExecutor(4) as executor:
        writes = [
            executor.submit(query_rows, client, f"REPLACE INTO shop.orders VALUES ({row_id})")
            for client, row_id in [(writer, 1), (in_transaction, 2)]
        ]
        insert = executor.submit(query_rows, connection, "INSERT INTO shop.absent VALUES (1)")
        wait_until(lambda: count_wal_bytes() > wal_bytes, "the autocommit write is sequenced")
        assert not wait([*writes, insert], timeout=0.3).done
        assert "removed the standby" not in cluster.servers[0].read_log()
        cluster.servers[1].resume()
        assert [write.result() for write in writes] == [[]] * len(writes)
        with pytest.raises(pymysql.ProgrammingError, match="1146"):
            insert.result()
