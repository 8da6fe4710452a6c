"""The commits of schema changes: their change log records, and the limits that apply to them."""

import pytest

from harness import Account
from harness.sql import get_error_number, query_rows
from harness.tenant import Tenant


def create_large_table(account: Account, indexes: str = "") -> Tenant:
    """Creates the table `prices` with about 1 MB of rows."""
    tenant = Tenant.create_in_account(account)
    rows = ",".join(f"({key}, {key}, REPEAT('x', 200))" for key in range(5000))
    tenant.execute(
        f"CREATE TABLE prices (id INT PRIMARY KEY, sku INT, note VARCHAR(200) {indexes})",
        f"INSERT INTO prices VALUES {rows}",
    )
    return tenant


def test_swap_of_tables_with_equal_indexes_keeps_the_change_log_valid(account: Account) -> None:
    create_large_table(account, ", KEY (sku), KEY (sku)").execute(
        "CREATE TABLE new_prices LIKE prices",
        "RENAME TABLE prices TO swapped, new_prices TO prices, swapped TO new_prices",
    )
    account.verify()


def test_long_statement_on_many_databases_is_refused(account: Account) -> None:
    tables = [f"database_{index}.items" for index in range(40)]
    with account.connect() as connection:
        for table in tables:
            query_rows(connection, f"CREATE DATABASE {table.split('.')[0]}")
            query_rows(connection, f"CREATE TABLE {table} (id INT)")
        names = ", ".join(tables)
        assert get_error_number(connection, f"DROP TABLE /* {'x' * 10**6} */ {names}") == 1226
        query_rows(connection, f"DROP TABLE {names}")


def get_data_bytes(account: Account) -> int:
    return int(account.get_status()["data_bytes"])


@pytest.mark.parametrize("statement, expected_error", [
    ("CREATE OR REPLACE TABLE copies SELECT * FROM prices", 1114),
    ("ALTER TABLE prices ADD label TEXT AS (UPPER(note)) STORED", 1114),
    ("CREATE INDEX note ON prices (note)", 1114),
    ("ALTER TABLE prices MODIFY sku MEDIUMINT", None),
    ("TRUNCATE TABLE prices", None),
])
def test_storage_limit_applies_to_the_net_growth(
    account: Account, statement: str, expected_error: int | None
) -> None:
    with create_large_table(account).connect() as connection:
        query_rows(connection, "CREATE TABLE copies (id INT)")
        account.cluster.run("account", "limits", account.name, "--storage", "1500KiB")
        assert get_error_number(connection, statement) == expected_error
        query_rows(connection, "INSERT INTO copies VALUES (1)")


def test_index_is_discarded_if_only_its_last_commit_is_refused(account: Account) -> None:
    with create_large_table(account).connect() as connection:
        initial_bytes = get_data_bytes(account)
        query_rows(connection, "CREATE INDEX first_index ON prices (sku)")
        indexed_bytes = get_data_bytes(account)
        limit_bytes = 2 * indexed_bytes - initial_bytes
        account.cluster.run("account", "limits", account.name, "--storage", limit_bytes)
        statement = f"CREATE INDEX second_index ON prices (sku) COMMENT '{'x' * 1000}'"
        assert get_error_number(connection, statement) == 1114
        assert get_data_bytes(account) == pytest.approx(indexed_bytes, abs=100)
