"""The commits of schema changes: their change log records, and the limits that apply to them."""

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
