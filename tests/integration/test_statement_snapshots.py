"""A repeated statement reads MyISAM tables at the snapshot of its original."""

import pytest

from harness import query_rows, query_value
from harness.shop import (
    ROLLED_BACK, create_shop, fail_over_behind_gateway, kill_owner, open_session)
from harness.sql import get_error_number
from integration.test_session_handover import start_large_read


@pytest.fixture
def shop(make_cluster):
    account = create_shop(make_cluster(gateway_count=1))
    account.execute(
        "ALTER TABLE stock ENGINE MyISAM",
        "CREATE FUNCTION get_amount(item_id INT) RETURNS INT"
        " RETURN (SELECT amount FROM stock WHERE id = item_id)", database="shop")
    return account


@pytest.mark.parametrize("change_owner", [lambda shop: shop.move_to("s1"), kill_owner],
                         ids=["move", "failover"])
@pytest.mark.parametrize("first_statement", ["DO 0", "INSERT INTO orders VALUES ()"],
                         ids=["unlocked", "locked"])
def test_partly_received_result_continues(shop, change_owner, first_statement):
    session = open_session(shop, "BEGIN", first_statement)
    cursor = start_large_read(session, "get_amount(c.id)")
    shop.execute("UPDATE shop.stock SET amount = 1")
    change_owner(shop)
    assert [row[2] for row in cursor] == [0] * 8000
    assert query_value(session, "SELECT SUM(amount) FROM stock") == 20
    assert get_error_number(session, "COMMIT") is None


def test_replay_reads_the_same_rows(shop):
    session = open_session(
        shop, "BEGIN", "INSERT INTO orders VALUES ()", "SELECT amount FROM stock WHERE id = 1",
        "SELECT SQL_CALC_FOUND_ROWS id FROM stock ORDER BY id LIMIT 1")
    shop.execute("UPDATE shop.stock SET amount = 1 WHERE id = 1",
                 "DELETE FROM shop.stock WHERE id > 9")
    kill_owner(shop)
    assert query_value(session, "SELECT FOUND_ROWS()") == 20
    assert query_rows(session, "SELECT COUNT(*), SUM(amount) FROM stock") == [(10, 1)]
    assert get_error_number(session, "COMMIT") is None


def test_replay_fails_if_another_session_has_used_its_mutex(shop):
    shop.execute("INSERT INTO shop.orders (id) VALUES (1)")
    session = open_session(
        shop, "BEGIN", "UPDATE orders SET note = 'held' WHERE id = 1",
        "SELECT amount FROM stock WHERE id = 1")
    fail_over_behind_gateway(
        shop, "BEGIN", "SELECT * FROM orders FOR UPDATE",
        "UPDATE stock SET amount = 1 WHERE id = 1", "COMMIT")
    assert get_error_number(session, "COMMIT") == ROLLED_BACK
