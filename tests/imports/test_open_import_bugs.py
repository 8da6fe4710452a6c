"""Definitions that block an import needlessly, or that fail after it without a warning."""

import pymysql
import pytest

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
