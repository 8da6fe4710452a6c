"""Writes that wait behind a RENAME swap or a TRUNCATE stay behind it when the owner changes."""

from concurrent.futures import wait

import pytest

from harness import query_rows
from harness.lock_waits import start_blocked_statement
from harness.shop import create_shop, kill_owner, open_session, wait_for_standby

LOCK_TIMEOUT = 1205
INTERRUPTED = 1317
SWAP = "RENAME TABLE orders TO retired, revised TO orders"
INSERT = "INSERT INTO orders VALUES ()"
INSERT_COUNT = 3


@pytest.fixture
def shop(make_cluster):
    account = create_shop(make_cluster(server_count=2, gateway_count=2))
    account.execute("CREATE TABLE shop.revised LIKE shop.orders")
    return account


def queue_statements(shop, connection, statement):
    """Queues `statement` behind a reader, and inserts behind it. The others use gateway g1."""
    reader = open_session(shop, "BEGIN", "SELECT * FROM orders", member="g1")
    replacement = start_blocked_statement(shop, connection, statement)
    inserts = [start_blocked_statement(shop, open_session(shop, member="g1"), INSERT)
               for _ in range(INSERT_COUNT)]
    return reader, replacement, inserts


def count_orders(shop):
    return shop.execute("SELECT COUNT(*) FROM shop.orders")[0][0]


@pytest.mark.parametrize("setup, statement", [
    ([], SWAP),
    (["SET autocommit = 0", "SELECT * FROM stock"], SWAP),
    ([], "TRUNCATE orders"),
    ([], "CREATE OR REPLACE TABLE orders LIKE revised"),
])
def test_writes_stay_behind_a_replacement_through_a_failover(shop, setup, statement):
    reader, replacement, inserts = queue_statements(shop, open_session(shop, *setup), statement)
    kill_owner(shop).start()
    wait_for_standby(shop)
    shop.move_to("s0")
    assert not wait([replacement, *inserts], timeout=1.2).done
    reader.rollback()
    for future in (replacement, *inserts):
        future.result()
    assert count_orders(shop) == INSERT_COUNT


def test_swap_survives_moves_beside_a_schema_change_of_its_parent(shop):
    shop.execute("CREATE TABLE shop.child (id INT, FOREIGN KEY (id) REFERENCES shop.stock (id))")
    for index, destination in enumerate(["s1", "s0"] * 2):
        writer = open_session(shop, "BEGIN", "SELECT * FROM stock")
        reader = open_session(shop, "BEGIN", "SELECT * FROM child")
        swap = start_blocked_statement(
            shop, open_session(shop), "RENAME TABLE child TO retired, retired TO child")
        insert = start_blocked_statement(shop, writer, "INSERT INTO child VALUES (NULL)")
        # A connection to the next owner usually resumes before those of a gateway.
        alteration = start_blocked_statement(
            shop, open_session(shop, member=destination), f"ALTER TABLE stock ADD c{index} INT")
        shop.move_to(destination)
        assert not wait([swap, insert, alteration], timeout=0.3).done
        reader.rollback()
        insert.result()
        writer.commit()
        swap.result()
        alteration.result()


@pytest.mark.parametrize("event", ["move", "failover", "none", "later_move", "later_failover"])
def test_swap_fails_if_its_gateway_is_silent_until_writes_have_overtaken_it(shop, event):
    renamer = open_session(shop)
    reader, swap, inserts = queue_statements(shop, renamer, SWAP)
    shop.cluster.gateways[0].pause()
    if event not in ("move", "failover"):
        wait(inserts)
        shop.execute("CREATE DATABASE later")  # This commit follows the record of the expiry.
    if event.endswith("move"):
        shop.move_to("s1")
    elif event.endswith("failover"):
        kill_owner(shop)
    for insert in inserts:
        insert.result()
    shop.cluster.gateways[0].resume()
    reader.rollback()
    assert swap.exception() and swap.exception().args[0] == LOCK_TIMEOUT
    assert count_orders(shop) == INSERT_COUNT
    query_rows(renamer, SWAP)


def test_swap_that_was_killed_in_front_of_writes_can_be_repeated(shop):
    renamer = open_session(shop)
    reader, swap, inserts = queue_statements(shop, renamer, SWAP)
    shop.execute(f"KILL QUERY {renamer.thread_id()}")
    assert swap.exception().args[0] == INTERRUPTED
    wait(inserts)
    reader.rollback()
    query_rows(renamer, SWAP)
