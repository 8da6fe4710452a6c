"""The exit of a stored program restores the system variables that MariaDB restores."""

import pytest

from differential.client import Endpoint
from differential.outcome import run_statement
from differential.runner import open_databases
from harness.sql import Connection

VALUES = {
    "check_constraint_checks": "0",
    "character_set_client": "latin1", "character_set_connection": "latin1",
    "character_set_database": "latin1", "character_set_results": "latin1",
    "collation_connection": "utf8mb4_bin", "div_precision_increment": "7",
    "foreign_key_checks": "0", "group_concat_max_len": "100", "sql_big_selects": "0",
    "sql_buffer_result": "1", "sql_mode": "ANSI", "sql_notes": "0", "sql_quote_show_create": "0",
    "sql_select_limit": "5", "sql_warnings": "1", "time_zone": "'+03:00'", "unique_checks": "0",
}
ASSIGNMENT = "SET " + ", ".join(f"{name} = {value}" for name, value in VALUES.items())
QUERY = "SELECT " + ", ".join(f"@@{name}" for name in VALUES)
# `{body}` assigns the variables. The last statement runs it.
PROGRAMS = {
    "procedure": ["CREATE PROCEDURE p() {body}", "CALL p()"],
    "anonymous block": ["BEGIN NOT ATOMIC {body}; END"],
    "function": ["CREATE FUNCTION f() RETURNS INT BEGIN {body}; RETURN 1; END", "SELECT f()"],
    "trigger": ["CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW {body}",
                "INSERT INTO t VALUES (1), (2)"],
    "procedure in a trigger": [
        "CREATE PROCEDURE p() {body}", "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW CALL p()",
        "INSERT INTO t VALUES (1)"],
    "procedure under a handler": [
        "CREATE PROCEDURE p() {body}",
        "BEGIN NOT ATOMIC DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN END; CALL p(); END"],
    "dynamic SQL": [f'CREATE PROCEDURE p() EXECUTE IMMEDIATE "{ASSIGNMENT}"', "CALL p()"],
}


def read_variables_after(connection: Connection, statements: list[str]) -> object:
    connection.query("CREATE TABLE t (n INT)")
    errors = [run_statement(connection, statement).error_number for statement in statements]
    return errors, dict(zip(VALUES, run_statement(connection, QUERY).rows[0]))


@pytest.mark.parametrize("last_statement", ["DO 0", "SIGNAL SQLSTATE '45000'"])
@pytest.mark.parametrize("name", PROGRAMS)
def test_exit_restores_variables(
    oracle: Endpoint, subject: Endpoint, name: str, last_statement: str
) -> None:
    body = f"BEGIN {ASSIGNMENT}; {last_statement}; END"
    statements = [template.format(body=body) for template in PROGRAMS[name]]
    with open_databases(oracle, subject, "variables") as connections:
        expected, actual = (read_variables_after(connection, statements)
                            for connection in connections)
    assert actual == expected
