"""Open differences of stored programs from MariaDB, each beside a control."""

import pytest

from harness import query_rows, query_value
from harness.sql import get_error_number


@pytest.mark.parametrize("order", ["", pytest.param(
    "ORDER BY t.id DESC", marks=pytest.mark.xfail(
        strict=True, reason="journal/bugs/select_into_of_ordered_join_fails.md"))])
def test_select_into_of_a_join(account, mariadb, order):
    errors = []
    for connection in (mariadb.connect(), account.connect()):
        for statement in (
                f"CREATE DATABASE {account.name}", f"USE {account.name}",
                "CREATE TABLE t (id INT PRIMARY KEY, a INT, z INT, s VARCHAR(9), KEY (a))",
                "INSERT INTO t VALUES (1, 10, 0, 'x'), (2, 20, 0, 'y')"):
            query_rows(connection, statement)
        errors.append(get_error_number(
            connection, "BEGIN NOT ATOMIC DECLARE quotient INT; SELECT t.a / z INTO quotient"
            f" FROM t JOIN t other USING (id, a, z, s) {order} LIMIT 1; END"))
    expected, actual = errors
    assert actual == expected


@pytest.mark.parametrize("first_statement", ["DO 0", pytest.param(
    "SELECT get_name(0)", marks=pytest.mark.xfail(
        strict=True, reason="journal/bugs/skipped_subquery_in_function_starts_snapshot.md"))])
def test_skipped_subquery_starts_no_snapshot(account, mariadb, first_statement):
    names = []
    for server in (mariadb, account):
        reader, writer = server.connect(), server.connect()
        for statement in (
                f"CREATE DATABASE {account.name}", f"USE {account.name}",
                "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9))",
                "INSERT INTO t VALUES (1, 'old'), (2, 'old')",
                "CREATE FUNCTION get_name(flag INT) RETURNS TEXT"
                " RETURN IF(flag, (SELECT name FROM t WHERE id = 1), 'x')",
                "BEGIN", first_statement):
            query_rows(reader, statement)
        query_rows(writer, f"UPDATE {account.name}.t SET name = 'new' WHERE id = 2")
        names.append(query_value(reader, "SELECT name FROM t WHERE id = 2"))
        query_rows(reader, "COMMIT")
    expected, actual = names
    assert actual == expected
