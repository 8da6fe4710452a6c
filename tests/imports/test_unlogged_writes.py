"""An administrator writes with sql_log_bin=0 between a table's comparison and the switch."""

import re
import time

import pytest

from harness import wait_until
from imports.column_types import VALUES_BY_TYPE, format_columns_and_rows
from imports.contents import assert_same_contents

FILL_STATEMENT = "INSERT t SELECT seq, SPACE(1000) FROM seq_1_to_4000"


def run_import_with_writes(customer, cluster, proxy, *statements):
    """Runs `statements` just before the switch locks the tables."""
    proxy.intercept_statement("` WRITE", lambda: customer.execute_as_administrator(*statements))
    result = customer.run_import(cluster, port=proxy.port)
    assert_same_contents(customer, cluster)
    return result


def wait_for_next_second(customer):
    """The source's times have whole seconds."""
    start_time = customer.execute("SELECT NOW()")
    wait_until(lambda: customer.execute("SELECT NOW() - INTERVAL 1 SECOND") > start_time)


@pytest.mark.parametrize("engine", ["InnoDB", "MyISAM", "Aria", "MEMORY"])
def test_unlogged_write_after_the_comparison(customer, cluster, proxy, engine):
    customer.execute(f"CREATE TABLE t (n INT) ENGINE = {engine}", "CREATE TABLE u SELECT 1 AS n")
    result = run_import_with_writes(customer, cluster, proxy, "INSERT t VALUES (1)",
                                    "SET sql_log_bin = 0", "UPDATE t SET n = 2")
    assert result["tables_copied"] == 3


@pytest.mark.parametrize("statement", [
    "CREATE TABLE u SELECT 1 AS n", "ALTER TABLE t ADD m INT DEFAULT 2", "TRUNCATE t"])
def test_unlogged_ddl(customer, cluster, proxy, statement):
    customer.execute("CREATE TABLE t SELECT 1 AS n")
    wait_for_next_second(customer)
    run_import_with_writes(customer, cluster, proxy, "SET sql_log_bin = 0", statement)


@pytest.mark.parametrize("engine, has_logged_write", [
    ("InnoDB", False), ("MyISAM", False), pytest.param("InnoDB", True, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="journal/bugs/import_misses_unlogged_write.md"))])
def test_unlogged_write_to_a_large_table(customer, cluster, proxy, engine, has_logged_write):
    customer.execute(f"CREATE TABLE t (id INT PRIMARY KEY, s TEXT) ENGINE = {engine}",
                     FILL_STATEMENT, "ANALYZE TABLE t")
    wait_for_next_second(customer)
    logged_writes = ["DELETE FROM t WHERE id = 2"] if has_logged_write else []
    run_import_with_writes(customer, cluster, proxy, *logged_writes, "SET sql_log_bin = 0",
                           "UPDATE t SET s = 'unlogged' WHERE id = 1")


def test_logged_cascade_into_a_large_table_causes_no_retry(customer, cluster, proxy):
    customer.execute(
        "CREATE TABLE parent (id INT PRIMARY KEY) SELECT seq AS id FROM seq_1_to_4000",
        "CREATE TABLE t (id INT PRIMARY KEY REFERENCES parent (id) ON DELETE CASCADE, s TEXT)",
        FILL_STATEMENT, "ANALYZE TABLE t")
    wait_for_next_second(customer)
    result = run_import_with_writes(customer, cluster, proxy, "DELETE FROM parent WHERE id = 1")
    assert result["retries"] == []


def test_switch_over_a_slow_link(customer, cluster, proxy):
    """The source would release the locks while the tables' rows are in transit."""
    bytes_per_second = 600_000
    for index in range(16):
        customer.execute(f"CREATE TABLE t{index} (id INT PRIMARY KEY, body BLOB) ENGINE = MyISAM "
                         "SELECT seq AS id, RANDOM_BYTES(1000) AS body FROM seq_1_to_118")
    proxy.observe_reply = lambda data: time.sleep(len(data) / bytes_per_second)
    customer.run_import(cluster, port=proxy.port)
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("write", ["before_copy", "late_insert", "late_update"])
def test_switch_reads_no_large_table_with_outdated_statistics(customer, cluster, proxy, write):
    insert = "INSERT t SELECT seq, REPEAT(MD5(seq), {}) FROM seq_1_to_100".format
    customer.execute("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB) STATS_AUTO_RECALC = 0",
                     "CREATE TABLE u SELECT 1 AS n",
                     {"before_copy": insert(1500), "late_update": insert(1)}.get(write, "DO 0"))
    late_write = {"late_insert": insert(1500),
                  "late_update": "UPDATE t SET body = REPEAT(body, 1500)"}.get(write, "DO 0")
    requests = []
    proxy.observe_request = requests.append
    run_import_with_writes(customer, cluster, proxy, late_write)
    comparisons = b"".join(data for data in requests if b"max_statement_time = 0.4 FOR" in data)
    assert set(re.findall(rb"`(\w+)` LIMIT", comparisons)) == {b"u"}


def test_checksums_of_every_column_type_are_equal(customer, cluster):
    for index, name in enumerate(VALUES_BY_TYPE):
        columns, values = format_columns_and_rows([name])
        customer.execute("SET sql_mode = 'ALLOW_INVALID_DATES'",
                         f"CREATE TABLE t{index} (n INT, {columns})",
                         f"INSERT t{index} VALUES {values}")
    assert customer.run_import(cluster)["retries"] == []
