"""The copy and the binlog's tail reproduce every row exactly."""

import itertools
import random

import pytest

from harness import query_rows
from harness.background import run_in_background
from harness.hosted_account import HostedAccount, read_import_result
from imports.contents import assert_same_contents, override_globals

ALL_BYTES = f"X'{bytes(range(256)).hex()}'"
TEXTS = ["''", "'a'", "'A'", "'a '", r"'é''\\\0\n\"'"]
VALUES_BY_TYPE = {
    **{name: [-2 ** (bits - 1), -1, 0, 2 ** (bits - 1) - 1] for name, bits in [
        ("TINYINT", 8), ("SMALLINT", 16), ("MEDIUMINT", 24), ("INT", 32), ("BIGINT", 64)]},
    "TINYINT UNSIGNED": [255], "MEDIUMINT UNSIGNED": [2 ** 24 - 1], "INT(7) ZEROFILL": [5, 2 ** 31],
    "BIGINT UNSIGNED": [2 ** 64 - 1],
    "DECIMAL(65,30)": ["-" + "9" * 35 + "." + "9" * 30, "0." + "0" * 29 + "1", "1000000000.5", 0],
    "DECIMAL(9,0)": [-999999999, 7], "DECIMAL(4,4)": ["-0.0001"], "DECIMAL(10,2)": ["-1234.05"],
    "FLOAT": ["0.1", "16777215", "-3.40282e38", "1e-45", "1.2345678"], "FLOAT(7,3)": ["1234.567"],
    "DOUBLE": ["0.1", "1.7976931348623157e308", "5e-324", "1e15", "1/3e0"], "DOUBLE(20,4)": [-1.1],
    "BIT(1)": [0, 1], "BIT(13)": [4097], "BIT(64)": [2 ** 64 - 1], "YEAR": [0, 1901, 2155],
    "DATE": ["'0000-00-00'", "'2020-00-05'", "'2021-02-31'", "'9999-12-31'"],
    **{f"TIME({scale})": ["'-838:59:59'", "'-00:00:00.654321'", "'-1:02:03.01'", "'100:00:00.9'"]
       for scale in [0, 1, 4, 6]},
    **{f"DATETIME({scale})": [0, "'0001-01-01'", "'9999-12-31 23:59:59.012345'"]
       for scale in [0, 2, 3, 6]},
    **{f"TIMESTAMP({scale}) NULL": [0, "'1970-01-02 00:00:01.5'", "'2038-01-18 03:14:07.012345'"]
       for scale in [0, 1, 5]},
    "CHAR(10)": TEXTS, "CHAR(255)": ["REPEAT('🍮', 255)", "'🍺'"], "VARCHAR(63)": TEXTS,
    "VARCHAR(64)": TEXTS, "VARCHAR(300) CHARSET latin1": [*TEXTS, ALL_BYTES],
    "VARCHAR(9) CHARSET utf8mb3": TEXTS, "VARCHAR(9) COLLATE utf8mb4_unicode_520_ci": TEXTS,
    "VARCHAR(9) CHARSET sjis": ["'表''ソ'"], "TEXT CHARSET cp1251": ["'привет'"],
    "BINARY(4)": ["''", "X'0100'", "'a '"], "VARBINARY(300)": ["''", ALL_BYTES], "TINYTEXT": TEXTS,
    "MEDIUMBLOB": [f"REPEAT({ALL_BYTES}, 3000)"], "LONGTEXT": TEXTS, "JSON": ["'{\"a\": [1.0]}'"],
    "VARCHAR(200) COMPRESSED": ["''", "'a'", "REPEAT('ab', 100)"],
    "BLOB COMPRESSED": ["REPEAT('ab', 9000)"],
    "ENUM('2', '1', '')": [0, 1, 2, 3],
    "ENUM(" + ",".join(f"'m{index}'" for index in range(300)) + ")": [300],
    "SET(" + ",".join(f"'m{index}'" for index in range(64)) + ")": [0, "'m0,m63'"],
    "POINT": ["POINT(1, -2.5)"], "GEOMETRY": ["ST_GeomFromText('LINESTRING(0 0,1 1)', 4326)"],
    "UUID": ["'123e4567-e89b-12d3-a456-426655440000'", "'018f3c1e-0000-7000-8000-0000000000ff'"],
}
OLD_TEMPORAL_TYPES = ["TIME(0)", "DATETIME(0)", "TIMESTAMP(0) NULL"]


def finish_without_copying(customer, cluster):
    """A wrong row from the binlog would be repaired by another copy, which this rules out."""
    result = customer.run_import(cluster)
    assert (result["retries"], result["tables_copied"]) == ([], 0)
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("settings", [
    {},
    {"log_bin_compress": 1, "log_bin_compress_min_len": 10, "binlog_row_metadata": "FULL"},
    {"binlog_checksum": "NONE"},
    {"mysql56_temporal_format": 0},
], ids=["default", "compressed", "no_checksums", "old_temporal_format"])
def test_every_column_type(customer, cluster, source, settings):
    types = OLD_TEMPORAL_TYPES if "mysql56_temporal_format" in settings else list(VALUES_BY_TYPE)
    rows = itertools.zip_longest(*(VALUES_BY_TYPE[name] for name in types), fillvalue="NULL")
    values = ",".join(f"(0,{','.join(map(str, row))})" for row in rows)
    columns = ",".join(f"c{index} {name}" for index, name in enumerate(types))
    mode = "SET sql_mode = 'ALLOW_INVALID_DATES'"
    with override_globals(source, **settings):
        customer.execute(mode, f"CREATE TABLE t (n INT, {columns})", f"INSERT t VALUES {values}")
        assert customer.run_import(cluster, "--no-switch")["retries"] == []
        # Without a key, each value must also find its row.
        customer.execute(mode, "UPDATE t SET n = 1", f"INSERT t VALUES {values}, {values}")
        customer.execute_as_administrator("FLUSH BINARY LOGS", "FLUSH BINARY LOGS")
        customer.execute("DELETE FROM t WHERE n = 0 LIMIT 7")
        finish_without_copying(customer, cluster)


def test_keys_cascades_and_computed_columns(customer, cluster):
    other = customer.databases[1]
    customer.execute(
        "CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY, boss INT, "
        "FOREIGN KEY (boss) REFERENCES parent (id) ON DELETE CASCADE)",
        f"CREATE TABLE {other}.child (id INT, at TIMESTAMP DEFAULT '2020-01-01' ON UPDATE NOW(), "
        f"FOREIGN KEY (id) REFERENCES {customer.databases[0]}.parent (id) "
        "ON DELETE SET NULL ON UPDATE CASCADE)",
        "CREATE TABLE `é ``t` (`k'` VARCHAR(9) CHARSET latin1 PRIMARY KEY, v INT AS (n + 1), "
        "n INT, s INT AS (n * 2) STORED, hidden INT INVISIBLE, body TEXT UNIQUE, "
        r"changed TIMESTAMP DEFAULT '2020-01-01' ON UPDATE NOW(), path CHAR(9) DEFAULT 'a\\b')",
        "INSERT INTO parent VALUES (1, NULL), (2, 1), (3, 2), (4, NULL), (5, NULL)",
        f"INSERT INTO {other}.child (id) SELECT id FROM parent",
        "INSERT INTO `é ``t` (`k'`, n, hidden, body) VALUES ('é', 1, 2, 'x'), ('b', 1, 3, 'y')")
    customer.run_import(cluster, "--no-switch")
    customer.execute(
        "DELETE FROM parent WHERE id = 1", "UPDATE parent SET id = 40 WHERE id = 4",
        "SET foreign_key_checks = 0", "DELETE FROM parent WHERE id = 5",
        f"INSERT INTO {other}.child (id) VALUES (99)", "SET foreign_key_checks = 1",
        "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", "INSERT INTO parent VALUES (0, 40)",
        "BEGIN", "INSERT INTO parent VALUES (), (), ()", "ROLLBACK",
        "UPDATE `é ``t` SET `k'` = UPPER(`k'`), n = 7, changed = changed",
        "REPLACE INTO `é ``t` (`k'`, body) VALUES ('c', 'y')")
    finish_without_copying(customer, cluster)
    assert customer.execute("INSERT INTO `é ``t` SET `k'` = 'd' RETURNING path",
                            port=cluster.servers[0].sql_port) == [("a\\b",)]


@pytest.mark.parametrize("engine", ["InnoDB", "MyISAM", "Aria"])
def test_rows_that_move_between_ranges_during_the_copy(customer, cluster, engine):
    row_count = 20_000
    customer.execute(
        f"CREATE TABLE t (id BIGINT PRIMARY KEY, n INT, body TEXT) ENGINE={engine}",
        f"INSERT t SELECT IF(seq % 2, seq, -seq), 0, SPACE(1000) FROM seq_1_to_{row_count}",
        "ANALYZE TABLE t")

    def move_rows(stop_event):
        with customer.connect() as connection:
            while not stop_event.wait(0.001):
                key = random.randint(1, row_count)
                query_rows(
                    connection, f"UPDATE t SET id = -id, n = n + 1 WHERE id IN ({key}, {-key})")

    with run_in_background(move_rows):
        result = customer.run_import(cluster, "--no-switch", "--parallel=2")
    assert result["retries"] == []
    finish_without_copying(customer, cluster)


@pytest.mark.parametrize("statements, copied_count, reason", [
    (["SET sql_log_bin = 0", "UPDATE t SET s = 'A' WHERE id = 1"], 1, "`t` differs"),
    (["SET sql_log_bin = 0", "UPDATE t SET f = 1.0000001 WHERE id = 1"], 1, "`t` differs"),
    (["SET sql_log_bin = 0", "UPDATE t SET s = NULL WHERE id = 2"], 1, "`t` differs"),
    (["SET sql_log_bin = 0", "INSERT u VALUES (1), (1)"], 1, "`u` differs"),
    (["SET sql_log_bin = 0", "INSERT t SET id = 3", "SET sql_log_bin = 1", "UPDATE t SET f = 2"],
     1, "matched 0 rows"),
    (["SET sql_log_bin = 0", "DELETE FROM t", "SET sql_log_bin = 1", "INSERT t SET id = 1"],
     1, "Duplicate entry"),
    (["SET binlog_row_image = MINIMAL", "UPDATE t SET f = 2"], 1, "binlog_row_image"),
    (["SET binlog_format = STATEMENT", "UPDATE t SET f = 2"], 2, "statement UPDATE"),
    (["TRUNCATE t", "INSERT t SET id = 5"], 1, "statement TRUNCATE"),
    (["XA START 'x'", "DELETE FROM t", "XA END 'x'", "XA PREPARE 'x'", "XA ROLLBACK 'x'"],
     1, "may not have been committed"),
    (["BEGIN", "INSERT t SET id = 3", "SAVEPOINT a", "DELETE FROM t", "INSERT u VALUES (1)",
      "ROLLBACK TO a", "COMMIT"], 1, "may not have been committed"),
    (["DELETE FROM t", "FLUSH BINARY LOGS", "DO SLEEP(1.1)", "PURGE BINARY LOGS BEFORE NOW()"],
     2, "binlog is unreadable"),
])
def test_tables_that_the_binlog_cannot_update_are_copied_again(
    customer, cluster, statements, copied_count, reason
):
    customer.execute("CREATE TABLE t (id INT PRIMARY KEY, s TEXT, f FLOAT)",
                     "CREATE TABLE u (n INT) ENGINE=MyISAM",
                     "INSERT t VALUES (1, 'a', 1), (2, '', 1)")
    customer.run_import(cluster, "--no-switch")
    customer.execute_as_administrator(*statements)
    result = customer.run_import(cluster)
    assert reason in result["retries"][0]
    assert result["tables_copied"] == copied_count
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("step", [
    "SHOW CREATE TABLE", "START TRANSACTION", "SQL_NO_CACHE", "slave_capability", "` WRITE"])
def test_ddl_during_each_step(customer, cluster, proxy, source, step):
    first, second = customer.databases
    for name in ["altered", "renamed", "dropped", "kept"]:
        customer.execute(f"CREATE TABLE {name} (id INT PRIMARY KEY) SELECT 1 AS id")
    # Without a write, the import would not read the binlog before the switch.
    proxy.intercept_statement("SQL_NO_CACHE", lambda: customer.execute("INSERT kept VALUES (2)"))
    proxy.intercept_statement(step, lambda: customer.execute(
        "ALTER TABLE altered ADD s TEXT FIRST, FORCE", "INSERT altered VALUES ('x', 2)",
        f"RENAME TABLE renamed TO {second}.moved", f"USE {second}", f"DROP TABLE {first}.dropped",
        "CREATE TABLE created SELECT 7 AS n", "CREATE VIEW v AS SELECT n FROM created"))
    with override_globals(source, log_bin_compress=1, log_bin_compress_min_len=10):
        result = customer.run_import(cluster, "--parallel=1", port=proxy.port)
    assert not proxy.has_pending_callbacks()
    assert result["tables_copied"] <= 7
    assert customer.execute(f"SELECT * FROM {second}.v", port=cluster.servers[0].sql_port) == [(7,)]
    assert_same_contents(customer, cluster)


def test_table_created_under_the_lock(customer, cluster, proxy):
    customer.execute("CREATE TABLE t (n INT)")
    proxy.intercept_statement("ACCOUNT LOCK", lambda: customer.execute("CREATE TABLE u SELECT 1"))
    assert customer.run_import(cluster, port=proxy.port)["tables_copied"] == 2
    assert_same_contents(customer, cluster)


def test_statements_of_neighbours_cause_no_copy(customer, cluster, source):
    neighbour = HostedAccount(source)
    customer.execute("CREATE TABLE t SELECT 1 AS n")
    customer.run_import(cluster, "--no-switch")
    neighbour.execute_as_administrator(
        f"CREATE TABLE t ({customer.databases[0]} TEXT)", "INSERT t VALUES (2)",
        "XA START 'n'", "DELETE FROM t", "XA END 'n'", "XA PREPARE 'n'", "XA COMMIT 'n'",
        "SET binlog_format = STATEMENT", f"INSERT t VALUES ('{customer.databases[0]}.t')")
    customer.execute("OPTIMIZE TABLE t", "ANALYZE TABLE t", "CREATE TEMPORARY TABLE t (n INT)")
    finish_without_copying(customer, cluster)


def test_lasting_difference_stops_the_import(customer, cluster):
    customer.execute("CREATE TABLE t (moment TIMESTAMP NULL, hour INT AS (HOUR(moment)) STORED)",
                     "SET time_zone = '+05:00'", "INSERT t SET moment = '2020-01-01 12:00'")
    command = customer.start_import(cluster)
    assert "The source is unchanged" in read_import_result(command, 1)
    customer.execute("DELETE FROM t")
    assert customer.run_import(cluster)["state"] == "completed"


def test_large_rows(customer, cluster, source):
    with override_globals(source, max_allowed_packet=128 << 20):
        customer.execute("CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)",
                         "INSERT t VALUES (1, REPEAT('a', 65 << 20))")
        message = read_import_result(customer.start_import(cluster), 1)
        assert "`t`" in message and "max_allowed_packet" in message
        customer.execute("UPDATE t SET body = ''")
        customer.run_import(cluster, "--no-switch")
        customer.execute("UPDATE t SET body = REPEAT('b', 17 << 20)")
        assert customer.run_import(cluster)["retries"] == []
