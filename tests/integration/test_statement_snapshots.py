"""A repeated statement reads MyISAM tables at the snapshot of its original."""

import pytest

from harness import query_rows, query_value
from harness.shop import (
    ROLLED_BACK, create_shop, fail_over_behind_gateway, kill_owner, open_session)
from harness.sql import get_error_number
from integration.test_session_handover import start_large_read

STATEMENT_TIMEOUT = 1969
SLOW_READ = (
    "SET STATEMENT max_statement_time = 0.2 FOR SELECT COUNT(*)"
    " FROM stock a, stock b, stock c, stock d, stock e, stock f, stock g"
    " WHERE a.amount + b.amount + c.amount + d.amount + e.amount + f.amount + g.amount > 5")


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


@pytest.mark.parametrize("earlier_read", [
    "DO 0", "SELECT note FROM orders WHERE id = 2", "SELECT note FROM orders WHERE id = 1"],
    ids=["no_snapshot", "unchanged_row", "changed_row"])
def test_interrupted_myisam_read_starts_no_snapshot(shop, earlier_read):
    shop.execute("INSERT INTO shop.orders VALUES (1, 'old'), (2, 'old')")
    session = open_session(shop, "BEGIN", "INSERT INTO orders VALUES (3, 'own')")
    assert get_error_number(session, SLOW_READ) == STATEMENT_TIMEOUT
    shop.execute("UPDATE shop.orders SET note = 'new' WHERE id = 1")
    assert get_error_number(session, earlier_read) is None
    kill_owner(shop)
    assert query_value(session, "SELECT note FROM orders WHERE id = 1") == "new"
    assert get_error_number(session, "COMMIT") is None


@pytest.mark.parametrize("change_owner", [lambda shop: shop.move_to("s1"), kill_owner],
                         ids=["move", "failover"])
def test_result_outside_the_transaction_continues(shop, change_owner):
    session = open_session(shop, "SET autocommit = 0")
    cursor = start_large_read(session, "c.amount")
    shop.execute("UPDATE shop.stock SET amount = 1")
    change_owner(shop)
    assert [row[2] for row in cursor] == [0] * 8000
    assert query_value(session, "SELECT @@in_transaction") == 0


def test_replay_of_a_call_that_begins_its_transaction_after_a_read(shop):
    shop.execute(
        "CREATE PROCEDURE add_order() BEGIN DECLARE total INT;"
        " SELECT COUNT(*) INTO total FROM stock; SET total = total + @@in_transaction;"
        " INSERT INTO orders (note) VALUES (total); END", database="shop")
    session = open_session(shop, "SET autocommit = 0", "CALL add_order()")
    kill_owner(shop)
    assert get_error_number(session, "COMMIT") is None
    assert shop.execute("SELECT note FROM shop.orders") == [("20",)]
