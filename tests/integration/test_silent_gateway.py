"""The locks of a session whose gateway is paused."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_rows, query_value, wait_until
from harness.shop import ROLLED_BACK, create_shop, open_session, wait_for_statement
from harness.sql import get_error_number

INCREMENT = "UPDATE stock SET amount = amount + 1 WHERE id = 1"
ENDED_MESSAGE = "ended sessions whose gateway is silent"


@pytest.fixture
def shop(make_cluster):
    return create_shop(make_cluster(server_count=1, gateway_count=1))


@pytest.mark.parametrize("locking_statement, waiting_statement", [
    (INCREMENT, INCREMENT),
    ("SELECT * FROM stock WHERE id > 50 FOR UPDATE", "INSERT INTO stock VALUES (60, 1)"),
    ("LOCK TABLES stock WRITE", INCREMENT),
    (INCREMENT, "SELECT amount FROM stock WHERE id = 1 FOR UPDATE"),
], ids=["row", "gap", "table", "unchanged"])
def test_waiter_ends_only_the_silent_holder(shop, locking_statement, waiting_statement):
    holder = open_session(shop, "BEGIN", locking_statement)
    bystander = open_session(
        shop, "DO GET_LOCK('job', 0)", "BEGIN", "INSERT INTO orders (note) VALUES ('kept')")
    waiter = open_session(shop, member="s0")
    shop.cluster.gateways[0].pause()
    query_rows(waiter, waiting_statement)
    shop.cluster.gateways[0].resume()
    assert ENDED_MESSAGE in shop.cluster.servers[0].read_log()
    assert get_error_number(holder, "COMMIT") == ROLLED_BACK
    assert query_value(bystander, "SELECT RELEASE_LOCK('job')") == 1
    bystander.commit()
    assert query_rows(waiter, "SELECT note FROM orders") == [("kept",)]
    assert query_value(waiter, "SELECT SUM(amount) FROM stock") == (
        0 if waiting_statement.startswith("SELECT") else 1)


def test_silent_waiters_leave_the_queue_and_run_once(shop):
    holder = open_session(shop, "BEGIN", INCREMENT, member="s0")
    silent_sessions = [open_session(shop, "BEGIN") for _ in range(8)]
    with ThreadPoolExecutor(len(silent_sessions) + 1) as pool:
        results = [
            pool.submit(lambda session=session: (query_rows(session, INCREMENT), session.commit()))
            for session in silent_sessions
        ]
        wait_until(lambda: int(query_rows(
            holder, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1]) == len(silent_sessions))
        shop.cluster.gateways[0].pause()
        live_result = pool.submit(shop.execute, INCREMENT, database="shop")
        wait_until(lambda: ENDED_MESSAGE in shop.cluster.servers[0].read_log())
        holder.commit()
        live_result.result()
        shop.cluster.gateways[0].resume()
        for result in results:
            result.result()
    assert query_value(holder, "SELECT SUM(amount) FROM stock") == len(silent_sessions) + 2


def test_pause_of_holder_and_waiter_rolls_nothing_back(shop):
    holder = open_session(shop, "BEGIN", INCREMENT)
    with ThreadPoolExecutor() as pool:
        result = pool.submit(query_rows, open_session(shop), INCREMENT)
        wait_for_statement(shop, INCREMENT)
        shop.cluster.gateways[0].pause()
        time.sleep(1)
        shop.cluster.gateways[0].resume()
        holder.commit()
        result.result()
    assert ENDED_MESSAGE not in shop.cluster.servers[0].read_log()


def test_waiter_that_recovers_first_from_one_outage_ends_no_holder(make_cluster):
    shop = create_shop(make_cluster(
        server_count=1, gateway_count=2, settings={"sql.gateway_timeout": "1s"}))
    holder = open_session(shop, "BEGIN", INCREMENT, member="g1")
    with ThreadPoolExecutor() as pool:
        result = pool.submit(query_rows, open_session(shop), INCREMENT)
        wait_for_statement(shop, INCREMENT)
        for gateway in shop.cluster.gateways:
            gateway.pause()
        time.sleep(2)
        for gateway in shop.cluster.gateways:
            gateway.resume()
            time.sleep(0.1)
        holder.commit()
        result.result()


def test_idle_holder_keeps_its_lock_through_a_pause_of_the_owner(shop):
    owner = shop.cluster.servers[0]
    holder = open_session(shop, "BEGIN", INCREMENT)
    with ThreadPoolExecutor() as pool:
        result = pool.submit(shop.execute, INCREMENT, database="shop")
        wait_for_statement(shop, INCREMENT)
        time.sleep(1)
        owner.pause()
        time.sleep(0.5)
        owner.resume()
        holder.commit()
        result.result()
    assert ENDED_MESSAGE not in owner.read_log()
    assert query_value(holder, "SELECT SUM(amount) FROM stock") == 2


def test_holders_keep_their_locks_when_the_account_returns(make_cluster):
    shop = create_shop(make_cluster(server_count=2, gateway_count=1))
    statements = [f"INSERT INTO stock VALUES ({100 + index}, 1) ON DUPLICATE KEY UPDATE amount = 2"
                  for index in range(24)]
    members = ["s0", "s1", "g0"]
    holders = [open_session(shop, "BEGIN", statement, member=members[index % 3])
               for index, statement in enumerate(statements)]
    with ThreadPoolExecutor(len(statements)) as pool:
        results = [pool.submit(shop.execute, text, database="shop") for text in statements]
        errors = []
        for index in range(12):
            # Each return falls between sql.gateway_timeout and the timeout of a resumption.
            time.sleep(0.4)
            errors += [get_error_number(holder, "DO 1") for holder in holders]
            shop.move_to(members[(index + 1) % 2])
        errors += [get_error_number(holder, "COMMIT") for holder in holders]
        for result in results:
            result.result()
    assert set(errors) == {None}
    assert shop.execute("SELECT DISTINCT amount FROM shop.stock WHERE id >= 100") == [(2,)]
