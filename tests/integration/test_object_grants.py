"""Grants on tables, columns and routines, RENAME USER and the mysql schema, also on MariaDB."""

import uuid

import pymysql
import pytest

from harness.sql import get_error_number, open_connection, query_rows

EXPECTED_ERRORS = {
    "SELECT * FROM orders": None,
    "DELETE FROM orders": 1142,
    "SELECT name FROM people WHERE id = 1": None,
    "SELECT COUNT(*) FROM people": None,
    "SELECT salary FROM people": 1143,
    "SELECT id FROM people ORDER BY salary": 1143,
    "SELECT (SELECT MAX(salary) FROM people) FROM orders": 1143,
    "UPDATE people SET name = 'b' WHERE id = 1": None,
    "UPDATE people SET salary = 0": 1143,
    "UPDATE people SET name = salary": 1143,
    "INSERT INTO people (id) VALUES (2)": None,
    "INSERT INTO people (id) VALUES (2) ON DUPLICATE KEY UPDATE salary = 1": 1143,
    "INSERT INTO people (id) VALUES (4) RETURNING salary": 1143,
    "SELECT * FROM secrets": 1142,
    "SHOW CREATE TABLE secrets": 1142,
    "DROP TABLE orders": 1142,
    "ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES people (id)": 1142,
    "CALL permitted()": None,
    "CALL forbidden()": 1370,
    "SELECT * FROM mysql.user": 1142,
}


@pytest.fixture
def user(tenant):
    name = f"u{uuid.uuid4().hex[:12]}"
    tenant.execute(
        "CREATE TABLE orders (id INT, salary INT)", "CREATE TABLE secrets (id INT)",
        "CREATE TABLE people (id INT PRIMARY KEY, name TEXT, salary INT)",
        "CREATE PROCEDURE permitted() DO 0", "CREATE PROCEDURE forbidden() DO 0",
        f"CREATE USER {name} IDENTIFIED BY 'x'", f"GRANT SELECT, ALTER ON orders TO {name}",
        f"GRANT SELECT (id, name), UPDATE (name), INSERT (id), DELETE ON people TO {name}",
        f"GRANT CREATE TEMPORARY TABLES ON {tenant.database}.* TO {name}",
        f"GRANT EXECUTE ON PROCEDURE permitted TO {name}")
    return name


def test_grants_limit_a_login_after_a_move(tenant, user):
    with open_connection(tenant.port, user, "x", tenant.database) as connection:
        tenant.move()
        assert {statement: get_error_number(connection, statement)
                for statement in EXPECTED_ERRORS} == EXPECTED_ERRORS
        for statement in ["SELECT * FROM people", "INSERT INTO people VALUES (3, 'c', 1)"]:
            assert get_error_number(connection, statement) in (1142, 1143)
        assert query_rows(connection, "SHOW TABLES") == [("orders",), ("people",)]
        assert [row[0] for row in query_rows(connection, "DESCRIBE people")] == ["id", "name"]
        tenant.execute(f"REVOKE SELECT (name) ON people FROM {user}",
                       f"REVOKE ALL ON orders FROM {user}")
        assert get_error_number(connection, "SELECT name FROM people WHERE id = 1") == 1143
        assert get_error_number(connection, "SELECT * FROM orders") == 1142


def test_renamed_login_keeps_its_grants(tenant, user):
    tenant.execute(f"RENAME USER {user} TO {user}2")
    with pytest.raises(pymysql.Error, match="Access denied"):
        open_connection(tenant.port, user, "x")
    with open_connection(tenant.port, f"{user}2", "x", tenant.database) as connection:
        assert get_error_number(connection, "SELECT * FROM orders") is None
    assert tenant.execute(f"SELECT user, host FROM mysql.user WHERE user LIKE '{user}%'") == [
        (f"{user}2", "%")]
    assert tenant.execute("SELECT table_name, table_priv, column_priv FROM mysql.tables_priv"
                          f" WHERE user = '{user}2' ORDER BY table_name") == [
        ("orders", "Select,Alter", ""), ("people", "Delete", "Select,Insert,Update")]


def test_connection_limit_of_a_login(tenant, user):
    tenant.execute(f"ALTER USER {user} WITH MAX_USER_CONNECTIONS 1")
    with open_connection(tenant.port, user, "x"), pytest.raises(pymysql.Error, match="1226"):
        open_connection(tenant.port, user, "x")
