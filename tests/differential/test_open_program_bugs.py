"""Stored programs whose results differ from MariaDB's. Each case names its journal record."""

import pytest

from differential.client import Endpoint
from differential.runner import open_databases
from harness.sql import query_rows

# The last statement of each is compared.
CASES = {
    # The only remaining time of the schedule is the next midnight.
    "event_interval_shifts_with_daylight_saving": [
        "SET time_zone = 'Europe/Berlin'", "SET timestamp = UNIX_TIMESTAMP('2035-07-14 23:50:00')",
        "CREATE EVENT e ON SCHEDULE EVERY 6 HOUR STARTS '2035-01-15' ENDS '2035-07-15 00:10:00'"
        " DO DO 0",
        "SELECT status FROM information_schema.events WHERE event_schema = DATABASE()"],
    "mysql_builtin_hides_stored_function": [
        "CREATE FUNCTION bin_to_uuid(id BINARY(16)) RETURNS TEXT RETURN 'stored'",
        "SELECT bin_to_uuid(UNHEX(MD5('a')))"],
    "program_variable_is_not_typed_as_constant": [
        "CREATE FUNCTION round_amount(amount DECIMAL(9, 5), scale INT) RETURNS TEXT"
        " RETURN CONCAT(ROUND(amount, scale), '%')", "SELECT round_amount(1.23456, 1)"],
    "select_into_reads_variables_before_assignment": [
        "CREATE PROCEDURE assign_both(OUT a INT, OUT b INT) SELECT 4, a + 1 INTO a, b",
        "CALL assign_both(@a, @b)", "SELECT @a, @b"],
    "update_replaces_null_despite_insert_trigger": [
        "CREATE TABLE t (a INT NOT NULL, c INT)", "INSERT INTO t VALUES (1, 1)",
        "CREATE TRIGGER prepare_row BEFORE INSERT ON t FOR EACH ROW DO 0", "SET sql_mode = ''",
        "UPDATE t SET a = NULL, c = a + 1", "SELECT * FROM t"],
    "default_keyword_reads_previous_row_in_mariadb": [
        "CREATE TABLE t (a INT DEFAULT (b * 2), b INT DEFAULT 3)",
        "INSERT INTO t VALUES (DEFAULT, 5), (DEFAULT, 7)", "SELECT * FROM t ORDER BY b"],
    "view_function_reads_previous_user_variable": [
        "CREATE TABLE t (id INT PRIMARY KEY, owner INT, KEY (owner))",
        "INSERT INTO t VALUES (1, 1), (2, 2), (3, 2), (4, 3)",
        "CREATE FUNCTION get_owner() RETURNS INT DETERMINISTIC RETURN @owner",
        "CREATE VIEW owned AS SELECT id FROM t WHERE owner = get_owner()", "SET @owner = 1",
        "SELECT id FROM (SELECT @owner := 2) AS assignment, owned ORDER BY id"],
}


@pytest.mark.parametrize("name", [
    pytest.param(name, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md"))
    for name in CASES])
def test_result_equals_mariadbs(oracle: Endpoint, subject: Endpoint, name: str) -> None:
    with open_databases(oracle, subject, "open_bugs") as connections:
        expected, actual = ([query_rows(connection, statement) for statement in CASES[name]][-1]
                            for connection in connections)
    assert actual == expected
