"""The replay of a MyISAM read that has timed out."""

import pytest

from harness import query_value
from harness.shop import create_shop, kill_owner, open_session
from harness.sql import get_error_number

STATEMENT_TIMEOUT = 1969
SLOW_READ = (
    "SET STATEMENT max_statement_time = 0.2 FOR SELECT COUNT(*)"
    " FROM stock a, stock b, stock c, stock d, stock e, stock f, stock g"
    " WHERE a.amount + b.amount + c.amount + d.amount + e.amount + f.amount + g.amount > 5")


@pytest.mark.xfail(strict=False, reason=(
    "journal/bugs/replayed_myisam_timeout_starts_snapshot.md"))
@pytest.mark.parametrize("earlier_read", [
    "DO 0", "SELECT note FROM orders WHERE id = 2", "SELECT note FROM orders WHERE id = 1"],
    ids=["no_snapshot", "unchanged_row", "changed_row"])
def test_interrupted_myisam_read_starts_no_snapshot(make_cluster, earlier_read):
    shop = create_shop(make_cluster(gateway_count=1))
    shop.execute("ALTER TABLE stock ENGINE MyISAM",
                 "INSERT INTO orders VALUES (1, 'old'), (2, 'old')", database="shop")
    session = open_session(shop, "BEGIN", "INSERT INTO orders VALUES (3, 'own')")
    assert get_error_number(session, SLOW_READ) == STATEMENT_TIMEOUT
    shop.execute("UPDATE shop.orders SET note = 'new' WHERE id = 1")
    assert get_error_number(session, earlier_read) is None
    kill_owner(shop)
    assert query_value(session, "SELECT note FROM orders WHERE id = 1") == "new"
    assert get_error_number(session, "COMMIT") is None
