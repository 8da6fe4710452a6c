"""Foreign keys whose two sides have different types."""

import pytest

from harness import Account
from harness.lock_waits import open_session
from harness.sql import get_error_number, query_rows, query_value
from harness.tenant import Tenant


@pytest.mark.parametrize("parent_type, child_type, common_value, parent_only_value", [
    ("INT", "VARCHAR(3)", "7", "1234"),
    ("VARCHAR(40)", "INT", "7", "customer-0000000000000000000000000000001"),
    ("INT UNSIGNED", "INT", "7", "4000000000"),
    ("VARCHAR(9)", "VARCHAR(9) CHARSET latin1", "Köln", "Łódź"),
    ("DECIMAL(10, 2)", "DECIMAL(4, 2)", "45.50", "12345.50"),
    ("VARBINARY(4)", "BINARY(1)", "x", ""),
    ("ENUM('1', '2', 'b', 'c')", "ENUM('1', '2', 'b')", "b", "c"),
])
def test_checks_and_cascades_convert_values(
    account: Account, parent_type: str, child_type: str, common_value: str, parent_only_value: str
) -> None:
    connection = open_session(
        Tenant.create_in_account(account), "SET foreign_key_checks = 0",
        f"CREATE TABLE child (code {child_type},"
        " FOREIGN KEY (code) REFERENCES parent (code) ON UPDATE CASCADE)",
        f"CREATE TABLE parent (code {parent_type} PRIMARY KEY)", "SET foreign_key_checks = 1",
        "INSERT INTO parent VALUES ('1')", "INSERT INTO child VALUES ('1')",
    )
    assert get_error_number(connection, "INSERT INTO child VALUES ('2')") == 1452
    query_rows(connection, f"UPDATE parent SET code = '{common_value}'")
    assert get_error_number(connection, f"UPDATE parent SET code = '{parent_only_value}'") == 1451
    assert get_error_number(connection, "DELETE FROM parent") == 1451
    query_rows(connection, f"INSERT INTO parent VALUES ('{parent_only_value}')")
    query_rows(connection, f"DELETE FROM parent WHERE code = '{parent_only_value}'")
    assert query_value(connection, "SELECT CAST(code AS CHAR) FROM child") == common_value
