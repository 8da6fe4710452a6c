"""The locks of a session whose gateway is paused."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_value
from harness.shop import create_shop, open_session, wait_for_statement
from harness.sql import get_error_number

INCREMENT = "UPDATE stock SET amount = amount + 1 WHERE id = 1"


@pytest.fixture
def shop(make_cluster):
    return create_shop(make_cluster(server_count=1, gateway_count=1))


def test_contended_holder_keeps_its_session_through_a_short_pause_of_its_gateway(shop):
    holder = open_session(shop, "DO GET_LOCK('job', 0)", "BEGIN", INCREMENT)
    with ThreadPoolExecutor() as pool:
        result = pool.submit(shop.execute, INCREMENT, database="shop")
        wait_for_statement(shop, INCREMENT)
        shop.cluster.gateways[0].pause()
        time.sleep(1)
        shop.cluster.gateways[0].resume()
        assert query_value(holder, "SELECT RELEASE_LOCK('job')") == 1
        holder.commit()
        result.result()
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
            time.sleep(0.4)
            errors += [get_error_number(holder, "DO 1") for holder in holders]
            shop.move_to(members[(index + 1) % 2])
        errors += [get_error_number(holder, "COMMIT") for holder in holders]
        for result in results:
            result.result()
    assert set(errors) == {None}
    assert shop.execute("SELECT DISTINCT amount FROM shop.stock WHERE id >= 100") == [(2,)]
