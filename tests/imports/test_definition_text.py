"""Definitions whose text at the source does not give the same object when it is run again."""

import pytest

from harness import query_rows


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


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/import_takes_local_table_for_sequence.md")
@pytest.mark.parametrize("body", [
    "WITH seq_1_to_3 AS (SELECT 7) SELECT * FROM seq_1_to_3",
    "BEGIN CREATE TEMPORARY TABLE seq_1_to_3 SELECT 7; SELECT * FROM seq_1_to_3; END"],
    ids=["common_table_expression", "temporary_table"])
def test_local_table_named_like_a_sequence(customer, cluster, body):
    assert customer.execute(f"CREATE PROCEDURE p() {body}", "CALL p()") == [(7,)]
    customer.run_import(cluster)
    assert customer.execute("CALL p()", port=cluster.servers[0].sql_port) == [(7,)]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/import_changes_virtual_value_of_malformed_json.md")
def test_virtual_column_of_malformed_json(customer, cluster):
    expected = customer.execute(
        "CREATE TABLE t (body TEXT, a INT AS (JSON_VALUE(body, '$.a')))",
        """INSERT t (body) VALUES ('{"a":1, }')""", "SELECT a FROM t")
    customer.run_import(cluster)
    assert customer.execute("SELECT a FROM t", port=cluster.servers[0].sql_port) == expected
