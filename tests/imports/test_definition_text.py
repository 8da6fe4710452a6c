"""Definitions whose text at the source does not give the same object when it is run again."""

import pytest

from harness import query_rows
from harness.hosted_account import read_import_result
from imports.contents import assert_same_contents


def test_latin1_trigger_of_a_renamed_table(customer, cluster):
    with customer.connect(charset="latin1") as connection:
        query_rows(connection, "CREATE TABLE t (s TEXT)")
        query_rows(connection, "CREATE TRIGGER gü BEFORE INSERT ON t FOR EACH ROW SET NEW.s = 'ö'")
    customer.execute("RENAME TABLE t TO tä")
    customer.run_import(cluster)
    assert customer.execute("INSERT tä VALUES ('')", "SELECT * FROM tä",
                            port=cluster.servers[0].sql_port) == [("ö",)]


@pytest.mark.parametrize("charset", ["utf8mb4", "latin1"])
def test_comment_without_backslash_escapes(customer, cluster, charset):
    comment = "COMMENT 'C:\\ä ''quoted''\nend\\'"
    with customer.connect(charset=charset) as connection:
        query_rows(connection, "SET sql_mode = NO_BACKSLASH_ESCAPES")
        for definition in [f"PROCEDURE p(comment INT) {comment} SELECT '\\\\' AS s",
                           f"FUNCTION f() RETURNS INT DETERMINISTIC {comment} RETURN 1",
                           "PROCEDURE q() DO 1",
                           f"EVENT e ON SCHEDULE EVERY 1 DAY {comment} DO DO 1"]:
            query_rows(connection, f"CREATE {definition}")
    query = ("SELECT routine_name, routine_comment FROM information_schema.routines "
             "WHERE routine_schema = DATABASE() UNION ALL SELECT event_name, event_comment "
             "FROM information_schema.events WHERE event_schema = DATABASE() ORDER BY 1")
    expected = [customer.execute(statement) for statement in (query, "CALL p(1)")]
    customer.run_import(cluster)
    assert [customer.execute(statement, port=cluster.servers[0].sql_port)
            for statement in (query, "CALL p(1)")] == expected


@pytest.mark.parametrize("body", [
    "WITH seq_1_to_3 AS (SELECT 7) SELECT * FROM seq_1_to_3",
    "BEGIN CREATE TEMPORARY TABLE seq_1_to_3 SELECT 7; SELECT * FROM seq_1_to_3; END",
    "WITH seq_1_to_3 AS (SELECT 7), u AS (SELECT * FROM seq_1_to_3) SELECT * FROM u",
    "WITH RECURSIVE seq_1_to_3 AS (SELECT 7 UNION SELECT * FROM seq_1_to_3) "
    "SELECT * FROM seq_1_to_3",
    "BEGIN CALL create_table(); SELECT * FROM seq_1_to_4; END"],
    ids=["common_table_expression", "temporary_table", "sibling", "recursive", "other_program"])
def test_local_table_named_like_a_sequence(customer, cluster, body):
    customer.execute("CREATE PROCEDURE create_table() CREATE TEMPORARY TABLE seq_1_to_4 SELECT 7")
    assert customer.execute(f"CREATE PROCEDURE p() {body}", "CALL p()") == [(7,)]
    customer.run_import(cluster)
    assert customer.execute("CALL p()", port=cluster.servers[0].sql_port) == [(7,)]


@pytest.mark.parametrize("body", [
    "WITH seq_1_to_3 AS (SELECT * FROM seq_1_to_3) SELECT * FROM seq_1_to_3",
    "SELECT * FROM (WITH seq_1_to_3 AS (SELECT 7) SELECT * FROM seq_1_to_3) u, seq_1_to_3",
    "WITH seq_1_to_3 AS (SELECT 7) SELECT * FROM {database}.seq_1_to_3"],
    ids=["own_definition", "outer_query", "qualified"])
def test_sequence_outside_the_scope_of_a_local_table(customer, cluster, body):
    customer.execute(f"CREATE PROCEDURE p() {body.format(database=customer.databases[0])}")
    assert "Sequence engine" in read_import_result(customer.start_import(cluster), 1)


MALFORMED_INSERT = """INSERT t (id, body) VALUES (0, '{"a":1, }')"""


@pytest.mark.parametrize("key, is_late", [("", False), ("", True), ("PRIMARY KEY", True)])
def test_virtual_column_of_malformed_json(customer, cluster, proxy, key, is_late):
    """The table is too large to be compared under the switch's lock."""
    customer.execute(
        f"CREATE TABLE t (id INT {key}, body MEDIUMTEXT, a INT AS (JSON_VALUE(body, '$.a')))",
        "INSERT t (id, body) SELECT seq, JSON_OBJECT('a', 2, 'b', SPACE(1e5)) FROM seq_1_to_40",
        "ANALYZE TABLE t")
    if is_late:
        proxy.intercept_statement("` WRITE", lambda: customer.execute(MALFORMED_INSERT))
    else:
        customer.execute(MALFORMED_INSERT)
    message = read_import_result(customer.start_import(cluster, port=proxy.port), 1)
    assert "The source is unchanged" in message
    condition = message.split("correct the source's rows ")[1].split(". ")[0]
    customer.execute(f"""UPDATE t SET body = '{{"a":1}}' {condition}""")
    customer.run_import(cluster)
    assert customer.execute("SELECT SUM(a) FROM t", port=cluster.servers[0].sql_port) == [(81,)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_virtual_json_columns_with_equal_values(customer, cluster, proxy, key):
    insert = """INSERT IGNORE t (id, name, body) VALUES ({0}1, 'ä', '{{"a":1.5}}'), ({0}2, 'b', ''),
                ({0}3, NULL, NULL), ({0}4, '', 'text'), ({0}5, 'c', '{{"a":[2]}}')"""
    customer.execute(
        f"CREATE TABLE t (id INT {key}, name CHAR(5) CHARSET latin1, body TEXT, "
        "a DOUBLE AS (JSON_VALUE(body, '$.a')), is_valid BOOL AS (JSON_VALID(body)), "
        "label TEXT AS (CONCAT(name, JSON_EXTRACT(body, '$.a'))), "
        "noise DOUBLE AS (JSON_VALUE(body, '$.a') + RAND()))", insert.format(1))
    proxy.intercept_statement("` WRITE", lambda: customer.execute(
        insert.format(2), "UPDATE IGNORE t SET id = id + 100"))
    assert customer.run_import(cluster, port=proxy.port)["retries"] == []
    # Each reader gets another value of `noise`.
    query = "SELECT id, name, body, a, is_valid, label, noise IS NULL FROM t ORDER BY id"
    expected = customer.execute_as_administrator(query)
    assert len(expected) == 10
    assert customer.execute(query, port=cluster.servers[0].sql_port) == expected


def test_virtual_json_object_that_depends_on_the_session(customer, cluster, proxy):
    customer.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, name TEXT, created TIMESTAMP DEFAULT NOW(), "
        "document TEXT AS (JSON_OBJECT('name', name, 'created', created)))",
        "INSERT t (id, n, name) VALUES (1, 0, 'alice')")
    proxy.intercept_statement(
        "` WRITE", lambda: customer.execute("SET time_zone = '+02:00'", "UPDATE t SET n = 1"))
    assert customer.run_import(cluster, port=proxy.port)["retries"] == []
    assert_same_contents(customer, cluster)


def test_virtual_json_column_that_depends_on_the_time(customer, cluster):
    customer.execute(
        "CREATE TABLE t (status TEXT, body TEXT, age DOUBLE AS (IF(status = 'active', "
        "UNIX_TIMESTAMP(NOW(6)) - IFNULL(JSON_VALUE(body, '$.start'), 0), 0)))",
        """INSERT t (status, body) VALUES ('active', '{"start": 1}'), ('active', '')""")
    assert customer.run_import(cluster)["retries"] == []


@pytest.mark.parametrize("expression", [
    "JSON_UNQUOTE(JSON_VALUE(LOWER(body), '$.a'))",
    "JSON_OBJECT('b', name, 'a', JSON_VALUE(body, '$.a'))"])
def test_malformed_json_in_a_nested_call(customer, cluster, expression):
    customer.execute(f"CREATE TABLE t (id INT, name TEXT, body TEXT, a TEXT AS ({expression}))",
                     MALFORMED_INSERT)
    message = read_import_result(customer.start_import(cluster), 1)
    assert "JSON_VALID(`body`)" in message and "`name`" not in message
