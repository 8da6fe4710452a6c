"""A statement that would exceed the stack, the memory or its login's privileges fails alone."""

from typing import Optional

import pytest

from harness import Account, query_rows
from harness.sql import get_error_number, open_connection

NESTING_ERROR = 1436


def nest_set_operations(operator: str) -> str:
    statement = "SELECT " + "ABS(" * 100 + "1" + ")" * 100
    for _ in range(20):
        statement = f"SELECT ({statement}) FROM (SELECT 1 AS a{operator * 140}) AS derived"
    return statement


def chain_aliases(item_count: int, call_count: int) -> str:
    return "SELECT 1 AS a0, " + ", ".join(
        f"{'ABS(' * call_count}(SELECT a{index}){')' * call_count} AS a{index + 1}"
        for index in range(item_count))


CASES = {
    "except": (nest_set_operations(" EXCEPT SELECT 2"), NESTING_ERROR),
    "intersect": (nest_set_operations(" INTERSECT SELECT 1"), NESTING_ERROR),
    "long_alias_chain": (chain_aliases(4000, 1), NESTING_ERROR),
    "deep_alias_chain": (chain_aliases(150, 300), NESTING_ERROR),
    "short_alias_chain": (chain_aliases(50, 1), None),
    "returning_alias": ("INSERT INTO t VALUES (2) RETURNING UUID() AS u, (SELECT MD5(u))", 1054),
    "deleted_alias": ("DELETE FROM t RETURNING (SELECT 1) AS u, (SELECT u)", 1054),
    "recursive_aggregate": (
        "SELECT (WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT SUM(t.a + (SELECT n FROM r))"
        " FROM r) SELECT MAX(n) FROM r) FROM t", 1111),
    "long_table_alias": (f"SELECT 1 FROM t AS {'x' * 5000}", 1059),
    "long_variable": (f"SELECT @{'x' * 5000}", 1059),
}


@pytest.mark.parametrize("case", CASES)
def test_statement_fails_alone(account: Account, case: str) -> None:
    statement, expected_error = CASES[case]
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (a INT)", "INSERT INTO d.t VALUES (1)")
    with account.connect("d") as connection:
        assert get_error_number(connection, statement) == expected_error
        assert query_rows(connection, "SELECT a FROM t") == [(1,)]


def test_conditions_beyond_the_pushdown_budget_still_apply(account: Account) -> None:
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (a INT)",
                    "INSERT INTO d.t VALUES (5999), (6000)")
    operands = " UNION ALL ".join(["SELECT a FROM t"] * 3000)
    conditions = " AND ".join(f"a > {bound}" for bound in range(6000))
    assert account.execute(f"SELECT COUNT(*), MIN(a) FROM ({operands}) u WHERE {conditions}",
                           database="d") == [(3000, 6000)]


@pytest.mark.parametrize("statement, expected_error", [
    ("UPDATE t SET n = 0 ORDER BY (@v := secret)", 1142),
    ("DELETE FROM t ORDER BY secret LIMIT 1", 1142),
    ("UPDATE t SET n = (@v := MATCH (secret) AGAINST ('word'))", 1142),
    ("UPDATE t SET n = 0 ORDER BY RAND() LIMIT 1", None),
])
def test_write_reads_columns_only_with_select_privilege(
    account: Account, statement: str, expected_error: Optional[int]
) -> None:
    login = f"{account.name}_writer"
    account.execute(
        "CREATE DATABASE d", "CREATE TABLE d.t (n INT, secret TEXT, FULLTEXT (secret))",
        f"CREATE USER {login} IDENTIFIED BY 'password'", f"GRANT UPDATE, DELETE ON d.* TO {login}")
    port = account.cluster.get_server("s0").sql_port
    with open_connection(port, login, "password", "d") as connection:
        assert get_error_number(connection, statement) == expected_error
