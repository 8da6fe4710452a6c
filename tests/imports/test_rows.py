"""The copy and the binlog's tail reproduce every row exactly."""

import random

import pymysql
import pytest

from harness import query_rows
from harness.background import run_in_background
from harness.hosted_account import HostedAccount, read_import_result
from harness.sql import get_error_number
from imports.column_types import VALUES_BY_TYPE, format_columns_and_rows
from imports.contents import assert_same_contents, override_globals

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
    columns, values = format_columns_and_rows(types)
    mode = "SET sql_mode = 'ALLOW_INVALID_DATES'"
    with override_globals(source, **settings):
        customer.execute(mode, f"CREATE TABLE t (n INT, {columns})", f"INSERT t VALUES {values}")
        assert customer.run_import(cluster, "--no-switch")["retries"] == []
        # Without a key, each value must also find its row.
        customer.execute(mode, "UPDATE t SET n = 1", f"INSERT t VALUES {values}, {values}")
        customer.execute_as_administrator("FLUSH BINARY LOGS", "FLUSH BINARY LOGS")
        customer.execute("DELETE FROM t WHERE n = 0 LIMIT 7")
        finish_without_copying(customer, cluster)


def test_tail_is_applied_in_compound_statements(customer, proxies):
    """A separate statement waits for the standby, which limits the tail to about 5,000 rows/s."""
    cluster, row_count = proxies.cluster, 3000
    columns, values = format_columns_and_rows(list(VALUES_BY_TYPE))
    customer.execute(
        f"CREATE TABLE t (n INT, {columns})",
        "CREATE TABLE u (id INT KEY, n INT, s INT AS (n * 2) STORED) "
        f"SELECT seq AS id, 0 AS n FROM seq_1_to_{row_count}")
    customer.run_import(cluster, "--no-switch", "--server=s0")
    customer.execute("SET sql_mode = 'ALLOW_INVALID_DATES'", f"INSERT t VALUES {values}",
                     "UPDATE t SET n = 1", "UPDATE u SET n = id")
    proxies.destination.intercept_statement("ROLLBACK TO", lambda: None)
    initial_count = cluster.servers[0].read_metrics()["tenantdb_statements_total"]
    finish_without_copying(customer, cluster)
    final_count = cluster.servers[0].read_metrics()["tenantdb_statements_total"]
    assert final_count - initial_count < row_count / 3
    assert proxies.destination.has_pending_callbacks()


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
    (["BEGIN", "INSERT t SET id = 3", "SAVEPOINT é", "DELETE FROM t", "INSERT u VALUES (1)",
      "ROLLBACK TO e", "COMMIT"], 1, "may not have been committed"),
    (["BEGIN", "INSERT t SET id = 3", "SAVEPOINT a", "UPDATE t SET s = SPACE(60000)",
      "INSERT t SELECT seq, SPACE(60000), 1 FROM seq_4_to_99", "INSERT u VALUES (1)",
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


@pytest.mark.parametrize("padding_bytes", [0, 100_000], ids=["shorter", "longer"])
@pytest.mark.parametrize("step", ["` WRITE", "HANDLER FOR 1094"])
def test_reset_of_the_binlog_after_the_comparison(
    customer, cluster, proxy, source, step, padding_bytes
):
    def reset_binlog():
        customer.execute_as_administrator(
            "CREATE TABLE u SELECT 1 AS n", "RESET MASTER",
            f"INSERT {neighbour.databases[0]}.padding VALUES (SPACE({padding_bytes}))")

    neighbour = HostedAccount(source)
    neighbour.execute_as_administrator("RESET MASTER", "CREATE TABLE padding (s LONGTEXT)")
    customer.execute("CREATE TABLE t SELECT SPACE(10000) AS s")
    proxy.intercept_statement(step, reset_binlog)
    assert "reset its binlog" in str(customer.run_import(cluster, port=proxy.port)["retries"])
    assert not proxy.has_pending_callbacks()
    assert_same_contents(customer, cluster)


def test_rollbacks_to_savepoints_are_replayed(customer, cluster):
    customer.execute("CREATE TABLE t (id INT PRIMARY KEY, s TEXT)",
                     "CREATE TABLE u (n INT) ENGINE=MyISAM")
    customer.run_import(cluster, "--no-switch")
    # The MyISAM rows make the source log the rollbacks. Their total size spans several batches.
    for start in range(0, 200, 10):
        customer.execute(
            "BEGIN", "SAVEPOINT first", f"INSERT t SET id = {start}", "INSERT u VALUES (1)",
            "ROLLBACK TO first", f"INSERT t SET id = {start + 1}", "SAVEPOINT a",
            f"INSERT t VALUES ({start + 2}, SPACE(40000))", "SAVEPOINT A", "SAVEPOINT `b c`",
            f"INSERT t VALUES ({start + 3}, SPACE(40000))", "SET foreign_key_checks = 0",
            f"DELETE FROM t WHERE id > {start}", "ROLLBACK TO `b c`", "UPDATE t SET id = -id",
            "ROLLBACK TO a", f"INSERT t SET id = {start + 4}", "COMMIT")
    finish_without_copying(customer, cluster)


@pytest.mark.parametrize("statement", [
    "CREATE TEMPORARY TABLE x SELECT increment() AS n", "CREATE TABLE x SELECT increment() AS n",
    "CREATE TABLE x AS VALUES (increment())", "ANALYZE UPDATE t SET n = 1"])
def test_write_within_another_statement_after_the_comparison(customer, cluster, proxy, statement):
    customer.execute("CREATE TABLE t SELECT 0 AS n", "CREATE FUNCTION increment() RETURNS INT "
                     "DETERMINISTIC BEGIN UPDATE t SET n = n + 1; RETURN 1; END")
    proxy.intercept_statement("` WRITE", lambda: customer.execute_as_administrator(
        "SET binlog_format = STATEMENT", statement))
    result = customer.run_import(cluster, port=proxy.port)
    assert "may predate binlog_format=ROW" in result["retries"][0]
    assert customer.execute("SELECT n > 0 FROM t", port=cluster.servers[0].sql_port) == [(1,)]
    assert_same_contents(customer, cluster)


def test_events_that_libmariadb_rejects_affect_only_their_tables(
    customer, cluster, source, tmp_path
):
    neighbour = HostedAccount(source)
    (tmp_path / "rows").write_text("text\n" * 100_000)
    customer.execute("CREATE TABLE t SELECT 1 AS n", "CREATE TABLE large (s LONGTEXT)")
    customer.run_import(cluster, "--no-switch")
    neighbour.execute_as_administrator(
        "CREATE TABLE t (s LONGTEXT)", "SET binlog_format = STATEMENT",
        f"LOAD DATA INFILE '{tmp_path}/rows' INTO TABLE t", "TRUNCATE t")
    with override_globals(source, log_bin_compress=1):
        for account, table in [(neighbour, "t"), (customer, "large")]:
            account.execute(f"INSERT {table} VALUES (REPEAT('a', 9 << 20))",
                            f"UPDATE {table} SET s = REPEAT('b', 9 << 20)")
    customer.execute("UPDATE t SET n = 2")
    result = customer.run_import(cluster)
    assert result["tables_copied"] == 1 and "`large`" in result["retries"][0]
    assert_same_contents(customer, cluster)


def test_other_reset_statement_causes_no_retry(customer, cluster, proxy):
    customer.execute_as_administrator("CREATE TABLE t SELECT 1 AS n", "DO SLEEP(1)")
    proxy.intercept_statement(
        "` WRITE", lambda: customer.execute_as_administrator("RESET QUERY CACHE"))
    assert "binlog" not in str(customer.run_import(cluster, port=proxy.port)["retries"])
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


def test_rows_that_violate_a_check_at_the_source(customer, cluster):
    customer.execute("CREATE TABLE t (n INT CHECK (n > 0)) SELECT 1 AS n",
                     "ALTER TABLE t ADD settings JSON NOT NULL")
    customer.run_import(cluster, "--no-switch")
    customer.execute("SET check_constraint_checks = 0", "INSERT t VALUES (-1, '{'), (2, '{}')",
                     "UPDATE t SET n = -2 WHERE n = 2")
    finish_without_copying(customer, cluster)
    with pytest.raises(pymysql.Error, match="4025"):
        customer.execute("INSERT t VALUES (-3, '{}')", port=cluster.servers[0].sql_port)


@pytest.mark.parametrize("statement", [
    "INSERT {0}.u VALUES (1)", "INSERT {0}.v VALUES (1)", "DO {1}.add_row()"])
def test_write_through_an_object_of_another_database(customer, cluster, proxy, source, statement):
    neighbour = HostedAccount(source, 2)
    table, (first, second) = f"{customer.databases[0]}.t", neighbour.databases
    customer.execute("CREATE TABLE t (n INT)")
    neighbour.execute_as_administrator(
        "CREATE TABLE u (n INT)", f"CREATE VIEW {second}.w AS SELECT n FROM {table}",
        f"CREATE VIEW v AS SELECT n FROM {second}.w",
        f"CREATE TRIGGER copy AFTER INSERT ON u FOR EACH ROW INSERT {table} VALUES (NEW.n)",
        f"CREATE FUNCTION {second}.add_row() RETURNS INT DETERMINISTIC "
        f"BEGIN INSERT {table} VALUES (1); RETURN 1; END")
    proxy.intercept_statement("` WRITE", lambda: neighbour.execute_as_administrator(
        "SET binlog_format = STATEMENT", statement.format(first, second)))
    customer.run_import(cluster, port=proxy.port)
    assert customer.execute("SELECT * FROM t", port=cluster.servers[0].sql_port) == [(1,)]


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


def test_insert_into_a_keyless_table_with_a_stored_column_needs_no_scan(customer, proxies):
    cluster = proxies.cluster
    customer.execute("CREATE TABLE t (id INT AUTO_INCREMENT, s TEXT, n INT AS (LENGTH(s)) STORED, "
                     "KEY (id), FULLTEXT (s))", "INSERT t (s) VALUES ('first')")
    customer.run_import(cluster, "--no-switch", "--server=s0")
    customer.execute("INSERT t (s) VALUES ('a'), ('a'), (NULL), ('abc')")
    proxies.destination.intercept_statement(f"UPDATE `{customer.databases[0]}`.`t`", lambda: None)
    finish_without_copying(customer, cluster)
    assert proxies.destination.has_pending_callbacks()


@pytest.mark.parametrize("key", ["KEY", ""])
def test_stored_value_that_depends_on_the_session_stops_the_import(customer, cluster, proxy, key):
    customer.execute(f"CREATE TABLE t (id INT {key}, at TIMESTAMP, h INT AS (HOUR(at)) STORED)")
    proxy.intercept_statement("` WRITE", lambda: customer.execute(
        "SET time_zone = '+05:00'", "INSERT t (id, at) VALUES (1, '2020-01-01 12:00')"))
    assert "8 times" in read_import_result(customer.start_import(cluster, port=proxy.port), 1)
    assert customer.execute("SELECT h FROM t") == [(12,)]


def test_invalid_json_behaves_as_at_the_source(customer, cluster):
    customer.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT t VALUES (1, 0)",
                     "ALTER TABLE t ADD settings JSON NOT NULL")

    def assert_behavior(port):
        with customer.connect(port) as connection:
            assert query_rows(connection, "CHECK TABLE t")[0][2:] == ("status", "OK")
            assert get_error_number(connection, "UPDATE t SET n = 1") == 4025
            assert query_rows(connection, "SELECT id FROM t WHERE NOT JSON_VALID(settings)") == [
                (1,)]

    assert_behavior(customer.source.port)
    customer.run_import(cluster)
    port = cluster.servers[0].sql_port
    assert_behavior(port)
    assert customer.execute("UPDATE t SET settings = '{}'", "UPDATE t SET n = 1", "SELECT n FROM t",
                            port=port) == [(1,)]


@pytest.mark.parametrize("statements", [
    ["DO delete_parents(1)"], ["DO delete_parents(0)"],
    ["SET sql_mode = ANSI_QUOTES", """PREPARE s FROM 'TRUNCATE "children"'""",
     "SET sql_mode = DEFAULT", "EXECUTE s", "INSERT children VALUES (1, '')"],
], ids=["extra_cascade", "missing_cascade", "prepared_truncate"])
def test_event_with_the_settings_of_another_moment(customer, cluster, proxy, statements):
    """The child table is too large to be compared under the switch's lock."""
    customer.execute(
        "CREATE TABLE parents (id INT PRIMARY KEY) SELECT seq AS id FROM seq_1_to_4000",
        "CREATE TABLE children (id INT REFERENCES parents (id) ON DELETE CASCADE, s TEXT)",
        "INSERT children SELECT id, SPACE(1000) FROM parents", "ANALYZE TABLE children",
        "CREATE FUNCTION delete_parents(is_first_checked INT) RETURNS INT BEGIN "
        "SET foreign_key_checks = is_first_checked; DELETE FROM parents WHERE id = 1; "
        "SET foreign_key_checks = 1 - is_first_checked; DELETE FROM parents WHERE id = 2; "
        "SET foreign_key_checks = 1; RETURN 1; END")
    proxy.intercept_statement("` WRITE", lambda: customer.execute(*statements))
    retries = customer.run_import(cluster, port=proxy.port)["retries"]
    assert "sql_log_bin" not in str(retries)
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("trigger_body, action, statement, is_uncertain", [
    ("SET NEW.caller_id = 1", "ON DELETE CASCADE", "DELETE FROM parents", False),
    ("CALL do_nothing()", "ON DELETE CASCADE", "DELETE FROM parents", False),
    ("CALL call_setter()", "ON DELETE CASCADE", "DELETE FROM parents", True),
    ("CALL call_setter()", "ON UPDATE CASCADE", "UPDATE parents SET caller_id = 2", False),
    ("CALL call_setter()", "ON UPDATE SET NULL", "UPDATE parents SET part = 2", True),
    ("CALL call_setter()", "ON UPDATE CASCADE", "DELETE FROM parents WHERE id > 1", False),
], ids=["no_call", "other_call", "delete", "other_column", "referenced_column", "no_action"])
def test_only_an_uncertain_cascade_causes_a_retry(
        customer, cluster, proxy, trigger_body, action, statement, is_uncertain):
    customer.execute(
        "CREATE TABLE parents (id INT, part INT, caller_id INT, PRIMARY KEY (id, part)) "
        "SELECT seq AS id, 1 AS part FROM seq_1_to_3",
        "CREATE TABLE children (id INT, part INT, "
        f"FOREIGN KEY (id, part) REFERENCES parents (id, part) {action})",
        "INSERT children VALUES (1, 1)", "CREATE PROCEDURE do_nothing() DO 0",
        "CREATE PROCEDURE Set_Checks() SET foreign_key_checks = 1",
        "CREATE PROCEDURE call_setter() CALL `SET_CHECKS`",
        f"CREATE TRIGGER g BEFORE UPDATE ON parents FOR EACH ROW {trigger_body}")
    proxy.intercept_statement("` WRITE", lambda: customer.execute(statement))
    retries = customer.run_import(cluster, port=proxy.port)["retries"]
    assert ["foreign_key_checks" in retry for retry in retries] == [True] * is_uncertain
    assert_same_contents(customer, cluster)
