"""An account moves back to MariaDB with every write, and reaches nothing else there."""

import threading

import pymysql
import pytest

from harness import CommandError, query_rows, wait_until
from harness.hosted_account import HostedAccount, read_import_result
from harness.import_faults import EXPORT_STEPS, VICTIMS
from harness.import_load import create_ledgers, find_violations, run_writers
from harness.sql import open_connection
from imports.column_types import VALUES_BY_TYPE, format_columns_and_rows
from imports.contents import read_contents

DEFINITIONS = [
    "CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) UNIQUE)",
    "CREATE TABLE child (id INT PRIMARY KEY, p INT REFERENCES parent (id) ON DELETE CASCADE)",
    "CREATE TABLE audit (name TEXT) ENGINE=MyISAM",
    "CREATE TABLE changed (x INT) PARTITION BY HASH (x) PARTITIONS 2",
    "CREATE TABLE dropped (x INT)",
    "CREATE TRIGGER log AFTER INSERT ON parent FOR EACH ROW INSERT audit VALUES (NEW.name)",
    "CREATE VIEW names AS SELECT name FROM parent",
    "CREATE PROCEDURE add_parent(n TEXT) BEGIN INSERT parent (name) VALUES (n); DO 'é'; END",
    "CREATE EVENT cleanup ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01' DO DELETE FROM audit",
    "INSERT parent (name) VALUES ('a'), ('b')", "INSERT child VALUES (1, 1), (2, 2)",
]


def execute_as_main_login(customer, cluster, *statements):
    cluster.run("account", "password", customer.name, stdin="main-password")
    with open_connection(cluster.servers[0].sql_port, customer.name, "main-password",
                         customer.databases[0]) as connection:
        return [query_rows(connection, statement) for statement in statements][-1]


def import_account(customer, cluster, is_rollback=True):
    """Returns the function that starts the way back."""
    customer.run_import(cluster, "--server=s0", *["--reverse-replication"] * is_rollback)
    if is_rollback:
        return customer.start_rollback
    customer.run_import(cluster)  # This waits for the seal.
    customer.drop_at_source()
    return customer.start_export


@pytest.mark.parametrize("is_rollback", [True, False], ids=["rollback", "export"])
def test_rows_definitions_and_logins(customer, cluster, source, is_rollback):
    port = cluster.servers[0].sql_port
    columns, values = format_columns_and_rows(
        [name for name in VALUES_BY_TYPE if "COMPRESSED" not in name])
    mode = "SET sql_mode = 'ALLOW_INVALID_DATES'"
    customer.execute(*DEFINITIONS, mode, f"CREATE TABLE typed (n INT, {columns})")
    grants = customer.execute("SHOW GRANTS")
    start_command = import_account(customer, cluster, is_rollback)
    removed_database = customer.databases.pop()
    customer.databases.append(f"{customer.name}_new")
    customer.execute(
        "CALL add_parent('c')", "DELETE FROM parent WHERE id = 1", "ALTER TABLE changed ADD y INT",
        "INSERT changed VALUES (1, 2)", "DROP TABLE dropped", f"DROP DATABASE {removed_database}",
        f"CREATE DATABASE {customer.name}_new", f"CREATE TABLE {customer.name}_new.t SELECT 1 x",
        "BEGIN", "CALL add_parent('lost')", "ROLLBACK", mode, f"INSERT typed VALUES {values}",
        port=port)
    execute_as_main_login(
        customer, cluster, f"CREATE USER {customer.name}_reader IDENTIFIED BY 'reader'",
        f"GRANT SELECT ON *.* TO {customer.name}_reader")
    assert read_import_result(start_command(cluster, "--no-switch"))["state"] == "prepared"
    with pytest.raises(pymysql.Error, match="4151"):
        customer.connect()
    customer.execute("CALL add_parent('d')", mode, "UPDATE typed SET n = 1", port=port)
    expected = read_contents(customer, port)

    result = read_import_result(start_command(cluster))
    assert (result["state"], result["tables_copied"], result["retries"]) == ("completed", 0, [])
    assert read_contents(customer) == expected
    assert customer.execute("CALL add_parent('e')", "SELECT * FROM audit") == list(zip("abcde"))
    assert customer.execute("SELECT status FROM information_schema.events") == [("ENABLED",)]
    assert (customer.execute("SHOW GRANTS") == grants) == is_rollback
    for user, password in [(customer.name, "main-password"), (f"{customer.name}_reader", "reader")]:
        with open_connection(source.port, user, password) as connection:
            assert {name for (name,) in query_rows(connection, "SHOW DATABASES")} == {
                *customer.databases, "information_schema"}
    assert not customer.execute_as_administrator(f"SHOW DATABASES LIKE '{removed_database}'")
    with pytest.raises(pymysql.Error, match="suspended"):
        customer.connect(port)
    with pytest.raises(CommandError, match="an export has suspended"):
        cluster.run("account", "resume", customer.name)
    assert "has an export" in read_import_result(customer.start_import(cluster), 1)
    assert read_import_result(start_command(cluster))["state"] == "completed"
    cluster.run("verify", customer.name)
    cluster.run("account", "drop", customer.name, "--purge")
    assert customer.run_import(cluster)["state"] == "completed"


def test_merged_events_keep_the_order_within_each_table(customer, cluster):
    port = cluster.servers[0].sql_port
    customer.execute(
        "CREATE TABLE parent (id INT KEY, n INT UNIQUE)",
        "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)",
        "CREATE TABLE keyless (n INT, body TEXT) ENGINE=MyISAM")
    start_command = import_account(customer, cluster)
    phases = [
        ["INSERT parent VALUES ({0}, {0})", "INSERT child VALUES ({0})",
         "INSERT keyless VALUES ({0} MOD 3, REPEAT('a', 9000))"],
        ["UPDATE parent SET n = n - 1 WHERE id = {0}", "UPDATE keyless SET n = n + 1 LIMIT 2"],
        ["DELETE FROM parent WHERE id = {0} * 2", "DELETE FROM keyless WHERE {0} MOD 2 LIMIT 1"],
        ["REPLACE parent VALUES ({0}, 100)", "UPDATE parent SET n = NULL WHERE id = {0}"]]
    customer.execute(*(statement.format(index) for statements in phases for index in range(40)
                       for statement in statements), port=port)
    expected = read_contents(customer, port)
    result = read_import_result(start_command(cluster))
    assert (result["tables_copied"], result["retries"]) == (0, [])
    assert read_contents(customer) == expected


@pytest.mark.parametrize("victim", VICTIMS)
def test_kill_at_each_step(proxies, source, victim):
    port = proxies.cluster.servers[1].sql_port
    for index, step in enumerate(EXPORT_STEPS):
        is_rollback = (index + VICTIMS.index(victim)) % 2 == 0
        customer = HostedAccount(source, 2)
        create_ledgers(customer, 100)
        import_account(customer, proxies.cluster, is_rollback)
        with run_writers(customer, [port, source.port], 200, 2) as record:
            result = proxies.export_with_kill(customer, victim, step, is_rollback)
        assert result["state"] == "completed", step
        assert find_violations(customer, source.port, record) == [], step
        with pytest.raises(pymysql.Error, match="suspended"):
            customer.connect(port)


def test_account_moves_during_the_rollback(customer, cluster, proxy, source):
    create_ledgers(customer, 100)
    import_account(customer, cluster)
    proxy.intercept_statement("SQL_NO_CACHE", lambda: cluster.run("move", customer.name, "--to=s1"))
    with run_writers(customer, [cluster.servers[2].sql_port, source.port], 200, 2) as record:
        result = read_import_result(customer.start_rollback(cluster, port=proxy.port))
    assert result["tables_copied"] == 0 and not proxy.has_pending_callbacks()
    assert find_violations(customer, source.port, record) == []


def test_tenantdb_resumes_while_the_destination_hangs(customer, cluster, proxy):
    customer.execute("CREATE TABLE t (n INT)")
    import_account(customer, cluster)
    port = cluster.servers[0].sql_port
    is_fenced, has_written = threading.Event(), threading.Event()

    def hold_statement():
        proxy.intercept_statement("CREATE USER IF NOT EXISTS", has_written.wait)
        is_fenced.set()
        has_written.wait()

    proxy.intercept_sequence(EXPORT_STEPS["fenced"], hold_statement)
    command = customer.start_rollback(cluster, port=proxy.port)
    try:
        wait_until(is_fenced.is_set)
        wait_until(lambda: customer.execute("INSERT t VALUES (1)", "SELECT 1", port=port),
                   ignored=(pymysql.Error,))
    finally:
        has_written.set()
    assert read_import_result(command)["retries"]
    assert customer.execute("SELECT * FROM t") == [(1,)]


@pytest.mark.parametrize("statement", [
    "CREATE TABLE later SELECT 1 x", "CREATE DATABASE {}_later", "SET PASSWORD = PASSWORD('new')"])
def test_change_just_before_the_fence(customer, cluster, proxy, source, statement):
    customer.execute("CREATE TABLE t (n INT)")
    import_account(customer, cluster)
    proxy.intercept_statement("ENGINE LOGS", lambda: customer.execute(
        statement.format(customer.name), port=cluster.servers[0].sql_port))
    read_import_result(customer.start_rollback(cluster, port=proxy.port))
    customer.password = "new" if "PASSWORD" in statement else customer.password
    assert len(customer.execute("SHOW TABLES") + customer.execute("SHOW DATABASES")) == (
        4 if "PASSWORD" in statement else 5)


def test_names_of_other_customers_block_it(customer, cluster, source):
    neighbour = HostedAccount(source)
    neighbour.execute("CREATE TABLE t SELECT 1 x")
    import_account(customer, cluster)
    execute_as_main_login(customer, cluster, f"CREATE DATABASE {neighbour.databases[0]}",
                          f"CREATE USER {neighbour.login}")
    message = read_import_result(customer.start_rollback(cluster), 1)
    assert f"database `{neighbour.databases[0]}`" in message and neighbour.login in message
    assert neighbour.execute("SELECT * FROM t") == [(1,)]


def test_sequence_and_table_grant_block_it(customer, cluster):
    import_account(customer, cluster)
    execute_as_main_login(customer, cluster, "CREATE SEQUENCE s", "CREATE TABLE t (x INT)",
                          f"GRANT SELECT (x) ON t TO {customer.name}_reader IDENTIFIED BY 'x'")
    message = read_import_result(customer.start_rollback(cluster), 1)
    assert "SEQUENCE" in message and "privileges on tables" in message


def test_definer_from_outside_becomes_the_main_login(customer, cluster, source):
    import_account(customer, cluster)
    execute_as_main_login(
        customer, cluster, f"CREATE DEFINER = {source.user} FUNCTION f() RETURNS TEXT "
        "RETURN CURRENT_USER()")
    read_import_result(customer.start_rollback(cluster))
    assert customer.execute("SELECT f()") == [(f"{customer.name}@%",)]


def test_write_of_an_administrator_at_the_old_server_is_replaced(customer, cluster):
    customer.execute("CREATE TABLE t SELECT 1 x")
    import_account(customer, cluster)
    customer.run_import(cluster)
    customer.execute_as_administrator("TRUNCATE t")
    assert read_import_result(customer.start_rollback(cluster))["tables_copied"] == 1
    assert customer.execute("SELECT * FROM t") == [(1,)]


@pytest.mark.parametrize("is_rollback", [True, False], ids=["rollback", "export"])
def test_cancellation(customer, cluster, is_rollback):
    customer.execute("CREATE TABLE t (n INT)")
    start_command = import_account(customer, cluster, is_rollback)
    read_import_result(start_command(cluster, "--no-switch"))
    assert read_import_result(start_command(cluster, "--cancel"))["state"] == "cancelled"
    with pytest.raises(pymysql.Error, match="1290" if is_rollback else "Unknown database"):
        customer.execute_as_administrator("INSERT t VALUES (1)")
    customer.execute("INSERT t VALUES (2)", port=cluster.servers[0].sql_port)
    read_import_result(start_command(cluster))
    assert customer.execute("SELECT * FROM t") == [(2,)]
    assert "before its switch" in read_import_result(start_command(cluster, "--cancel"), 1)


def test_binlog_of_the_old_server_grows_only_by_the_rows(customer, cluster):
    def count_binlog_bytes():
        return sum(size for _, size in customer.execute_as_administrator("SHOW BINARY LOGS"))

    customer.execute("CREATE TABLE t (n INT)")
    import_account(customer, cluster)
    customer.execute(*["INSERT t VALUES (1)"] * 300, port=cluster.servers[0].sql_port)
    initial_bytes = count_binlog_bytes()
    assert read_import_result(customer.start_rollback(cluster))["tables_copied"] == 0
    assert count_binlog_bytes() - initial_bytes < 300_000


def test_rollback_needs_its_option(customer, cluster):
    customer.run_import(cluster)
    assert "--reverse-replication" in read_import_result(customer.start_rollback(cluster), 1)
