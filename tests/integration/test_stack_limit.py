"""Recursions that are each within their nesting limit cannot overflow the stack together."""

import pytest

from harness import query_value
from harness.sql import get_error_number

NESTING_ERROR = 1436
DEPTH = 390


def nest_text(prefix, innermost, suffix, depth=DEPTH):
    return prefix * depth + innermost + suffix * depth


def nest_cases(innermost):
    return nest_text("CASE WHEN 1 THEN ", innermost, " END")


@pytest.mark.parametrize("prefix, suffix", [
    ("BEGIN DECLARE CONTINUE HANDLER FOR NOT FOUND ", " END;"),
    ("CASE WHEN 1 THEN ", " END CASE;"),
    ("FOR i IN 1..1 DO ", " END FOR;"),
    ("REPEAT ", " UNTIL 1 END REPEAT;"),
])
def test_compound_statements_nest_to_the_documented_limit(account, prefix, suffix):
    account.execute(f"BEGIN NOT ATOMIC {nest_text(prefix, 'DO 1;', suffix)} END")


@pytest.mark.parametrize("body", [
    nest_text("BEGIN ", "RETURN 1;", " END;"),
    nest_text("IF 1 THEN ", "RETURN 1;", " END IF;"),
    f"RETURN {nest_cases('1')};",
    f"RETURN {nest_text('COALESCE(', '1', ')')};",
], ids=["blocks", "conditions", "cases", "calls"])
@pytest.mark.parametrize("reads_view", [False, True])
def test_deep_query_compiles_a_deep_function(account, body, reads_view):
    account.execute("CREATE DATABASE d", "USE d", "CREATE FUNCTION f() RETURNS INT RETURN 1",
                    f"CREATE VIEW v AS SELECT {nest_cases('f()')} AS a",
                    f"CREATE OR REPLACE FUNCTION f() RETURNS INT BEGIN {body} END")
    operand = (nest_text("COALESCE(", "(SELECT a FROM v)", ")", 150) if reads_view
               else nest_cases("f()"))
    with account.connect("d") as connection:
        assert get_error_number(connection, f"SELECT {operand}") in (None, NESTING_ERROR)
        assert query_value(connection, "SELECT f()") == 1
