"""A replay or a continued result fails if one of its names refers to another object by now."""

import pymysql
import pytest

from harness import query_rows
from harness.shop import (
    ROLLED_BACK, create_shop, fail_over_behind_gateway, kill_owner, open_session,
)
from harness.sql import get_error_number

ROW_COUNT = 3000
# In the readers' snapshots, the objects that replace the first ones lack the last row's value.
SCHEMA = [
    "CREATE TABLE items (id INT PRIMARY KEY, n INT, new_n INT)",
    "INSERT INTO items VALUES " + ", ".join(
        f"({index}, 1, {int(index < ROW_COUNT)})" for index in range(1, ROW_COUNT + 1)),
    "CREATE TABLE new_items LIKE items",
    "INSERT INTO new_items SELECT id, new_n, new_n FROM items",
    "CREATE VIEW item_view AS SELECT id, n FROM items",
    "CREATE FUNCTION get_n(item_id INT) RETURNS INT"
    " RETURN (SELECT n FROM items WHERE id = item_id)",
    "CREATE FUNCTION call_get_n(item_id INT) RETURNS INT RETURN get_n(item_id)",
    f"CREATE FUNCTION get_last_n(item_id INT) RETURNS INT BEGIN IF item_id < {ROW_COUNT} THEN"
    " RETURN 1; END IF; RETURN get_n(item_id); END",
    "CREATE FUNCTION get_sign(n INT) RETURNS INT RETURN SIGN(n)",
]
TABLE_SWAP = "RENAME TABLE items TO old_items, new_items TO items"
# The CAST hides the function's return type from the result's metadata.
SIGN_CALL = f"CAST(get_sign(IF(id < {ROW_COUNT}, 1, 0.25)) AS SIGNED)"
# The value that a reader selects, its source, and the statement that replaces an object.
REPLACEMENTS = {
    "table": ("n", "items", TABLE_SWAP),
    "column": ("n", "items", "ALTER TABLE items RENAME COLUMN n TO new_n,"
               " RENAME COLUMN new_n TO n"),
    "view": ("n", "item_view", "CREATE OR REPLACE VIEW item_view AS SELECT id, n FROM new_items"),
    "function": ("call_get_n(id)", "new_items",
                 "CREATE OR REPLACE FUNCTION get_n(item_id INT) RETURNS INT"
                 " RETURN (SELECT n FROM new_items WHERE id = item_id)"),
    "parameter": (SIGN_CALL, "items",
                  "CREATE OR REPLACE FUNCTION get_sign(n DOUBLE) RETURNS INT RETURN SIGN(n)"),
    "return_type": (SIGN_CALL, "items",
                    "CREATE OR REPLACE FUNCTION get_sign(n INT) RETURNS INT UNSIGNED"
                    " RETURN SIGN(n)"),
    "sql_mode": (SIGN_CALL, "items", "SET STATEMENT sql_mode = '' FOR"
                 " CREATE OR REPLACE FUNCTION get_sign(n INT) RETURNS INT RETURN SIGN(n)"),
    "unread_table": ("get_last_n(id)", "ids", TABLE_SWAP),
    "index": ("n", "items", "CREATE INDEX by_new_n ON items (new_n)"),
}


@pytest.fixture
def shop(make_cluster):
    """Has a database for each of REPLACEMENTS."""
    account = create_shop(make_cluster(server_count=2, gateway_count=1))
    for name in REPLACEMENTS:
        account.execute(f"CREATE DATABASE {name}_case", f"USE {name}_case", *SCHEMA,
                        "CREATE TABLE ids (id INT PRIMARY KEY) SELECT id FROM items")
    return account


def replace_objects_during_failover(shop):
    fail_over_behind_gateway(shop, *(
        statement for name, (_, _, replacement) in REPLACEMENTS.items()
        for statement in (f"USE {name}_case", replacement)))


def test_result_does_not_continue_on_a_replaced_object(shop):
    """Each result is far larger than the buffers between the owner and the client."""
    cursors = {}
    for name, (value, source, _) in REPLACEMENTS.items():
        cursors[name] = open_session(shop, f"USE {name}_case").cursor(pymysql.cursors.SSCursor)
        cursors[name].execute(f"SELECT {value}, REPEAT('x', 20000) FROM {source} ORDER BY id")
        assert cursors[name].fetchone()[0] == 1
    replace_objects_during_failover(shop)
    outcomes = {}
    for name, cursor in cursors.items():
        try:
            outcomes[name] = 1 + sum(row[0] for row in cursor)
        except pymysql.OperationalError as error:
            outcomes[name] = f"error {error.args[0]}"
    assert outcomes == {**dict.fromkeys(REPLACEMENTS, f"error {ROLLED_BACK}"), "index": ROW_COUNT}


def test_transaction_is_not_replayed_on_a_replaced_object(shop):
    connections = {
        name: open_session(shop, f"USE {name}_case", "BEGIN",
                           f"SELECT {value} FROM {source} WHERE id = 1")
        for name, (value, source, _) in REPLACEMENTS.items()}
    replace_objects_during_failover(shop)
    errors = {name: get_error_number(connection, "COMMIT")
              for name, connection in connections.items()}
    assert errors == {**dict.fromkeys(REPLACEMENTS, ROLLED_BACK), "index": None}


def test_replay_accepts_a_swap_that_preceded_the_first_read(shop):
    connection = open_session(shop, "USE table_case", "BEGIN", "SELECT COUNT(*) FROM ids")
    shop.execute(TABLE_SWAP, database="table_case")
    expected = query_rows(connection, "SELECT SUM(n) FROM items")
    kill_owner(shop)
    assert query_rows(connection, "SELECT SUM(n) FROM items") == expected
