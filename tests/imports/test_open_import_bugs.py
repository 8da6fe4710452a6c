"""Definitions that block an import needlessly, or that differ after it without a warning."""

import pymysql
import pytest

from harness import query_rows
from imports.contents import assert_same_contents


@pytest.mark.xfail(strict=True, raises=pymysql.ProgrammingError,
                   reason="journal/bugs/import_misses_sequence_engine_tables.md")
def test_program_with_a_sequence_engine_table_is_reported_or_works(customer, cluster):
    expected = customer.execute(
        "CREATE PROCEDURE count_rows() SELECT COUNT(*) FROM seq_1_to_3", "CALL count_rows()")
    if "seq_1_to_3" not in "".join(customer.start_import(cluster, "--check").communicate()):
        customer.run_import(cluster)
        assert customer.execute("CALL count_rows()", port=cluster.servers[0].sql_port) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/rounded_float_default_blocks_import.md")
def test_float_default_that_rounds_beyond_its_precision(customer, cluster):
    customer.execute("CREATE TABLE t (id INT PRIMARY KEY, price FLOAT(10,2) DEFAULT 99999999.99)",
                     "INSERT t VALUES (1, 1.5)")
    customer.run_import(cluster)
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("charset", ["utf8mb4", pytest.param("latin1", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="journal/bugs/import_misreads_latin1_event_names_and_comments.md"))])
@pytest.mark.parametrize("definition", [
    pytest.param("EVENT fällig ON SCHEDULE EVERY 1 DAY DO", id="enabled_event"),
    pytest.param("EVENT fällig ON SCHEDULE EVERY 1 DAY ON COMPLETION PRESERVE DISABLE DO",
                 id="disabled_event"),
    pytest.param("PROCEDURE report() COMMENT 'fällig'", id="procedure")])
def test_non_ascii_name_or_comment_is_imported(customer, cluster, definition, charset):
    query = ("SELECT event_name, event_comment FROM information_schema.events "
             "WHERE event_schema = DATABASE() UNION ALL SELECT routine_name, routine_comment "
             "FROM information_schema.routines WHERE routine_schema = DATABASE()")
    with customer.connect(charset=charset) as connection:
        query_rows(connection, f"CREATE {definition} SET @a = 1")
    expected = customer.execute(query)
    customer.run_import(cluster)
    assert customer.execute(query, port=cluster.servers[0].sql_port) == expected
