"""Negative zero and infinity, which SQL cannot spell."""

from harness import Account
from harness.sql import get_error_number


def test_negated_zero_keeps_index_and_change_log_exact(account: Account) -> None:
    account.execute("CREATE DATABASE shop")
    rows = account.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, amount DOUBLE, weight FLOAT, other INT, "
        "KEY (amount), KEY (weight))",
        "INSERT INTO t VALUES (1, 0, 0, 0)",
        "UPDATE t SET amount = -amount, weight = -1e-60, other = 1",
        "CHECK TABLE t", database="shop")
    assert [row[3] for row in rows] == ["OK"]
    account.execute("UPDATE shop.t SET amount = 1, weight = 1")
    account.verify()


def test_rounding_to_infinity_is_out_of_range(account: Account) -> None:
    with account.connect() as connection:
        assert get_error_number(connection, "SELECT TRUNCATE(1.7976931348623157e308, -12)") == 1690
        assert get_error_number(connection, "SELECT ROUND(1.7e308, -308)") == 1690
