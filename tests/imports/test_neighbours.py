"""The source's other logins neither change a sealed account nor stop its import."""

import pymysql
import pytest

from harness import query_rows
from harness.hosted_account import (
    DDL_PRIVILEGES, HostedAccount, read_import_result, start_import_command
)
from harness.sql import get_error_number, open_connection


@pytest.mark.parametrize("remedy, is_skipped, uses_database", [
    ("ALTER USER {login} ACCOUNT LOCK", True, False),
    ("REVOKE " + DDL_PRIVILEGES + " ON {database}.* FROM {login}", True, True),
    ("REVOKE ALL ON {database}.* FROM {login}", False, True),
], ids=["locked", "ddl_revoked", "all_revoked"])
def test_session_with_revoked_access_is_closed(
        customer, cluster, source, remedy, is_skipped, uses_database):
    neighbour, database = HostedAccount(source), customer.databases[0]
    customer.execute_as_administrator(
        "CREATE TABLE t SELECT 1 AS n", f"GRANT ALL ON {database}.* TO {neighbour.login}")
    with neighbour.connect() as connection, source.connect(database) as administrator:
        if uses_database:
            query_rows(connection, f"USE {database}")
        query_rows(administrator, remedy.format(login=neighbour.login, database=database))
        customer.run_import(cluster, *(["--skip-logins", neighbour.login] if is_skipped else []))
        assert get_error_number(connection, f"TRUNCATE {database}.t") in (2006, 2013)
        assert query_rows(administrator, "SELECT * FROM t") == [(1,)]


def test_skipped_login_cannot_change_the_sealed_source(customer, cluster, source):
    neighbour, database = HostedAccount(source), customer.databases[0]
    customer.execute("CREATE TABLE t SELECT 7 AS n", "CREATE PROCEDURE truncate_table() TRUNCATE t",
                     "CREATE PROCEDURE delete_rows() DELETE FROM t")
    customer.execute_as_administrator(
        f"GRANT ALL ON {database}.* TO {neighbour.login}",
        f"REVOKE {DDL_PRIVILEGES} ON {database}.* FROM {neighbour.login}")
    privileges = [f"{name} ON {database}.*" for name in DDL_PRIVILEGES.split(", ")]
    for privilege in [*privileges, "INDEX ON t", "EXECUTE ON PROCEDURE truncate_table"]:
        customer.execute_as_administrator(f"GRANT {privilege} TO {neighbour.login}")
        command = customer.start_import(cluster, "--skip-logins", neighbour.login)
        assert "the seal cannot stop" in read_import_result(command, 1), privilege
        customer.execute_as_administrator(f"REVOKE {privilege} FROM {neighbour.login}")
    customer.run_import(cluster, "--skip-logins", neighbour.login)
    with neighbour.connect() as connection:
        for statement in ("CALL {}.delete_rows()", "CALL {}.truncate_table()",
                          "DROP PROCEDURE {}.delete_rows", "CREATE INDEX i ON {}.t (n)"):
            assert get_error_number(connection, statement.format(database)) is not None, statement
    customer.run_import(cluster, "--cancel", "--accept-data-loss")
    assert customer.execute_as_administrator("SELECT * FROM t") == [(7,)]


@pytest.mark.parametrize("is_skipped", [True, False])
def test_login_with_only_global_ddl_blocks_the_import(customer, cluster, source, is_skipped):
    neighbour = HostedAccount(source)
    login, role = neighbour.login, f"{neighbour.login}_role"
    arguments = ["--skip-logins", login] if is_skipped else []
    customer.execute_as_administrator("CREATE TABLE t SELECT 7 AS n", f"CREATE ROLE {role}",
                                      f"GRANT {role} TO {login}")
    grants = [(name, login) for name in DDL_PRIVILEGES.split(", ")] + [("DROP", role)]
    try:
        for privilege, grantee in grants:
            customer.execute_as_administrator(f"GRANT {privilege} ON *.* TO {grantee}")
            command = customer.start_import(cluster, *arguments)
            assert "the seal cannot stop" in read_import_result(command, 1), privilege
            customer.execute_as_administrator(f"REVOKE {privilege} ON *.* FROM {grantee}")
        customer.execute_as_administrator(f"GRANT PROCESS, SHOW VIEW ON *.* TO {login}")
        customer.run_import(cluster, *arguments)
    finally:  # A global privilege would block the imports of other tests.
        customer.execute_as_administrator(f"DROP USER {login}", f"DROP ROLE {role}")


@pytest.mark.parametrize("runs_import", [False, True])
def test_administrator_by_role_does_not_block_the_import(customer, cluster, source, runs_import):
    login, role = f"dba_{customer.name}", f"role_{customer.name}"
    customer.execute("CREATE TABLE t SELECT 7 AS n")
    customer.execute_as_administrator(
        f"CREATE USER {login} IDENTIFIED BY '{source.password}'", f"CREATE ROLE {role}",
        f"GRANT ALL ON *.* TO {role} WITH GRANT OPTION", f"GRANT {role} TO {login}",
        f"SET DEFAULT ROLE {role} FOR {login}")
    try:
        read_import_result(start_import_command(
            source, "--cluster", cluster.directory, customer.name, "--databases",
            *customer.databases, user=login if runs_import else None))
        # A trigger of the seal runs without its definer's role, and then fails for lack of TRIGGER.
        with pytest.raises(pymysql.MySQLError, match="1142" if runs_import else "1290"):
            customer.execute_as_administrator("INSERT t VALUES (1)")
    finally:
        customer.execute_as_administrator(f"DROP USER {login}", f"DROP ROLE {role}")


@pytest.mark.parametrize("definition, remedy", [
    ("DEFINER = {login} PROCEDURE p() TRUNCATE {database}.t",
     "ALTER PROCEDURE p SQL SECURITY INVOKER"),
    ("PROCEDURE p() TRUNCATE `{database}`.t", "ALTER USER {neighbour} ACCOUNT LOCK"),
    ("DEFINER = {login} PROCEDURE p(statement TEXT) EXECUTE IMMEDIATE statement",
     "DROP PROCEDURE p"),
    ("EVENT p ON SCHEDULE AT NOW() + INTERVAL 1 DAY DO DROP TABLE {database}.t",
     "ALTER EVENT p DISABLE")], ids=["customer", "administrator", "dynamic", "event"])
def test_program_in_another_database_cannot_change_the_sealed_source(
        customer, cluster, source, definition, remedy):
    neighbour = HostedAccount(source)
    names = {"login": customer.login, "database": customer.databases[0],
             "neighbour": neighbour.login}
    customer.execute("CREATE TABLE t SELECT 7 AS n")
    harmless_definitions = [
        "PROCEDURE delete_rows() DELETE FROM {database}.t",
        "DEFINER = {neighbour} PROCEDURE denied() TRUNCATE {database}.t",
        "PROCEDURE other_database() TRUNCATE {database}0.t",
        "PROCEDURE copy_rows() CREATE TEMPORARY TABLE u SELECT * FROM {database}.t"]
    neighbour.execute_as_administrator(
        *(f"CREATE {text.format(**names)}" for text in [definition, *harmless_definitions]))
    message = read_import_result(customer.start_import(cluster), 1)
    assert message.count("the seal cannot stop") == 1 and ".`p`" in message
    neighbour.execute_as_administrator(remedy.format(**names))
    customer.run_import(cluster)


def test_table_or_alias_named_like_a_database_of_the_account(customer, cluster, proxy, source):
    neighbour, (first, second) = HostedAccount(source), customer.databases
    customer.execute("CREATE TABLE t (n INT)")
    neighbour.execute(
        f"CREATE TABLE {first} (t INT, id INT)", "CREATE TABLE visits (id INT)",
        f"CREATE VIEW v AS SELECT t FROM {first}",
        f"CREATE VIEW w AS SELECT id FROM visits AS {second}",
        f"CREATE PROCEDURE p() SELECT {first}.id, {first}.* FROM {first}")
    proxy.intercept_statement("` WRITE", lambda: neighbour.execute_as_administrator(
        "SET binlog_format = STATEMENT", "INSERT visits VALUES (1)"))
    assert customer.run_import(cluster, port=proxy.port)["retries"] == []
    assert not proxy.has_pending_callbacks()


def test_login_of_the_same_name_at_another_host_is_not_closed(customer, cluster, source):
    neighbour = HostedAccount(source)
    customer.execute_as_administrator(
        f"GRANT ALL ON {neighbour.databases[0]}.* TO {customer.login}@'127.0.0.1' "
        "IDENTIFIED BY 'other'")
    with open_connection(source.port, customer.login, "other") as connection:
        assert "also has privileges" in read_import_result(customer.start_import(cluster), 1)
        assert get_error_number(connection, "DO 1") is None
