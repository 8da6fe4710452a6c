"""A definer's host is matched against the logins' host patterns, as at the source."""

import pytest

from harness import query_rows, wait_until
from harness.sql import open_connection


@pytest.mark.parametrize("host, is_enabled", [
    ("10.1.2.3", True), ("10.2.0.1", True), ("127.0.0.1", False), ("%", False)])
def test_event_runs_if_a_login_matches_its_definer(customer, cluster, host, is_enabled):
    name, port = f"{customer.name}_job", cluster.servers[0].sql_port
    customer.execute_as_administrator(
        *(f"GRANT ALL ON {customer.databases[0]}.* TO {name}@'{pattern}' IDENTIFIED BY 'x'"
          for pattern in ["10.1.%", "10.2.0.0/255.255.0.0", "localhost"]),
        "CREATE TABLE runs (n INT)",
        f"CREATE DEFINER = {name}@'{host}' EVENT e ON SCHEDULE EVERY 1 SECOND "
        "DO INSERT runs VALUES (1)")
    if is_enabled:
        wait_until(lambda: customer.execute("SELECT * FROM runs"), "a run at the source")
    assert ("is imported disabled" in str(customer.run_import(cluster)["warnings"])) != is_enabled
    if is_enabled:
        customer.execute("DELETE FROM runs", port=port)
        wait_until(lambda: customer.execute("SELECT * FROM runs", port=port), "a run in tenantdb")


def test_objects_get_the_most_specific_login_of_their_definer(customer, cluster):
    name, database, port = customer.name, customer.databases[0], cluster.servers[0].sql_port
    definer = f"DEFINER = {name}_job@'10.1.2.3'"
    customer.execute_as_administrator(
        "CREATE TABLE orders (id INT)", "CREATE TABLE totals SELECT 0 AS n",
        f"CREATE USER {name}_job@'10.1.%', {name}_job@'%', {name}_form",
        f"GRANT ALL ON {database}.* TO {name}_job@'10.1.%', {name}_job@'%'",
        f"GRANT INSERT, EXECUTE ON {database}.* TO {name}_form",
        f"CREATE {definer} TRIGGER g AFTER INSERT ON orders FOR EACH ROW UPDATE totals SET n = 7",
        f"CREATE {definer} PROCEDURE p() SELECT n, CURRENT_USER() FROM totals")
    with open_connection(customer.source.port, f"{name}_form", "", database) as connection:
        assert query_rows(connection, "CALL p()") == [(0, f"{name}_job@10.1.%")]
    customer.run_import(cluster)
    with open_connection(port, f"{name}_form", "", database) as connection:
        query_rows(connection, "INSERT orders VALUES (1)")
        assert query_rows(connection, "CALL p()") == [(7, f"{name}_job@10.1.%")]
