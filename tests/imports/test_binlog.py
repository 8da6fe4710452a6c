"""A MariaDB replica and mariadb-binlog follow an account, and end with equal contents."""

import itertools
import random
import re
import socket
import struct
import subprocess
import uuid
from contextlib import closing

import pymysql
import pytest

from harness import query_rows, query_value, wait_until
from harness.archive import wait_until_archived
from harness.background import run_in_background
from harness.sql import get_error_number, open_connection
from imports.column_types import VALUES_BY_TYPE, format_columns_and_rows
from imports.replica import (Replica, assert_same_databases, get_first_file_name,
                             make_client_command, read_binlog_file_name, run_mariadb_binlog,
                             run_script)

COM_BINLOG_DUMP = 0x12
UNREADABLE_BINLOG = 1236

SCHEMA_CHANGES = """
    CREATE TABLE parent (id INT PRIMARY KEY AUTO_INCREMENT, name VARCHAR(9) UNIQUE, note TEXT)
    CREATE TABLE child (id INT PRIMARY KEY, p INT REFERENCES parent (id) ON DELETE CASCADE)
    INSERT parent (name) VALUES ('a'), ('b'), ('c')
    INSERT child VALUES (1, 1), (2, 2), (3, 2)
    CREATE TABLE audit (n INT AUTO_INCREMENT KEY, name TEXT UNIQUE) ENGINE=MyISAM
    CREATE TRIGGER one AFTER UPDATE ON parent FOR EACH ROW INSERT audit (name) VALUES (UUID())
    CREATE TRIGGER two AFTER UPDATE ON parent FOR EACH ROW PRECEDES one SET @x = 'é'
    UPDATE parent SET note = UUID()
    DELETE FROM parent WHERE id = 2
    ALTER TABLE parent ADD added INT NOT NULL DEFAULT 7 AFTER id, DROP note
    UPDATE parent SET added = 8 WHERE id = 1
    ALTER TABLE parent MODIFY added VARCHAR(5), ADD at DATETIME(6) DEFAULT NOW(6)
    /*!50100 ALTER TABLE parent */ ADD KEY (added) /*!50100 COMMENT 'key' */
    ALTER TABLE parent ADD later INT /*!999999 , ADD never INT */
    CREATE UNIQUE INDEX by_parent ON child (p)
    CREATE TABLE copied AS SELECT *, RAND() AS r FROM parent
    CREATE OR REPLACE TABLE copied AS SELECT id, r + 1 AS r FROM copied
    CREATE TEMPORARY TABLE audit (x INT)
    CREATE TABLE similar LIKE audit
    RENAME TABLE audit TO renamed_temporary, similar TO {name}_b.similar
    INSERT {name}_b.similar VALUES (1), (1)
    RENAME TABLE copied TO {name}_b.copied
    CREATE TABLE coach (p INT, twice INT AS (p * 2) STORED)
    ALTER TABLE coach ADD FOREIGN KEY (p) REFERENCES parent (id) ON DELETE CASCADE
    DROP TABLE coach
    TRUNCATE child
    INSERT child VALUES (5, 3)
    CREATE VIEW v AS SELECT id, CONCAT(name, 'é') AS label FROM parent
    CREATE VIEW a AS SELECT * FROM v
    ALTER VIEW v AS SELECT id, name AS label FROM parent
    CREATE FUNCTION f(x INT) RETURNS INT RETURN x + 1
    CREATE EVENT e ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01' DO DELETE FROM audit
    ALTER EVENT e RENAME TO renamed
    SET sql_mode = 'ANSI_QUOTES', time_zone = '+02:00', default_storage_engine = Aria
    CREATE PROCEDURE "p"() BEGIN CREATE TABLE "inner" (x INT); INSERT "inner" VALUES (f(1)); END
    CALL p()
    ALTER TABLE "inner" ADD "t" TIMESTAMP DEFAULT '2020-01-01 12:00'
    ALTER PROCEDURE p COMMENT 'changed'
    ALTER TABLE parent DROP later
    OPTIMIZE TABLE parent, child
    DROP TRIGGER two
    UPDATE parent SET name = CONCAT(name, name)
    ALTER DATABASE {name}_b CHARACTER SET latin1
    CREATE DATABASE {name}_c
    CREATE TABLE {name}_c.t AS SELECT 1 AS x
    DROP DATABASE {name}_c
    DROP TABLE IF EXISTS missing, {name}_b.similar
    CREATE SEQUENCE s
    CREATE TABLE parts (id INT KEY, address INET6, four INET4) PARTITION BY HASH (id) PARTITIONS 2
    INSERT parts VALUES (NEXTVAL(s), '1::', '1.0.0.0'), (NEXTVAL(s), '::2', NULL)
    ALTER TABLE parts TRUNCATE PARTITION p0
    DROP SEQUENCE s
    CREATE USER {name}_other
    SET GLOBAL time_zone = '+01:00'"""


def create_account(cluster):
    account = cluster.create_account(f"r{uuid.uuid4().hex[:8]}", server="s0")
    account.execute(f"CREATE DATABASE {account.name}_a", f"CREATE DATABASE {account.name}_b")
    return account


def execute(account, *statements):
    return account.execute(*statements, database=f"{account.name}_a")


@pytest.fixture
def account(cluster):
    return create_account(cluster)


@pytest.fixture
def replica(account, cluster, source):
    """Follows the account from its first commit, through a server that does not own it."""
    with closing(Replica(source, account, cluster.servers[2].sql_port)) as follower:
        follower.start_at_file(get_first_file_name(account))
        yield follower


def change_schema(account, replica_server):
    with replica_server.connect() as connection:  # Views need their definer.
        query_rows(connection, f"GRANT ALL ON `{account.name}%`.* TO {account.name} "
                   "IDENTIFIED BY 'definer'")
    execute(account, *SCHEMA_CHANGES.format(name=account.name).strip().split("\n"))


def start_dump(connection, file_name, offset=4):
    connection._execute_command(
        COM_BINLOG_DUMP, struct.pack("<IHI", offset, 0, 99) + file_name.encode())


def read_dump_error(connection, file_name, offset=4):
    start_dump(connection, file_name, offset)
    with pytest.raises(pymysql.Error) as raised:
        while True:
            connection._read_packet()
    return raised.value.args


def test_every_column_type(account, replica):
    types = [name for name in VALUES_BY_TYPE if "COMPRESSED" not in name]
    columns, values = format_columns_and_rows(types)
    # Without a key, each value must also find its row.
    execute(account, "SET sql_mode = 'ALLOW_INVALID_DATES'", f"CREATE TABLE t (n INT, {columns})",
            f"INSERT t VALUES {values}", "UPDATE t SET n = 1",
            f"INSERT t VALUES {values}, {values}", "DELETE FROM t WHERE n = 0 LIMIT 7",
            "CREATE TABLE g (id INT AUTO_INCREMENT KEY, x INT, v INT AS (x + 1), "
            "s INT AS (x * 2) STORED, h INT INVISIBLE, KEY (v))",
            "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'", "INSERT g (id, x) VALUES (0, 1), (5, 2)",
            "UPDATE g SET x = x + 1")
    replica.assert_same_contents()


def test_schema_changes(account, replica):
    change_schema(account, replica.server)
    replica.assert_same_contents()
    # An idle replica reaches the position that the account reports.
    wait_until(lambda: replica.get_status()["Relay_Master_Log_File"]
               == read_binlog_file_name(account))


def test_mariadb_binlog_replays_old_schema_changes(account, source):
    change_schema(account, source)
    result = run_mariadb_binlog(account, get_first_file_name(account))
    assert result.returncode == 0, result.stderr
    run_script(source, result.stdout)
    assert_same_databases(account.connect(conv={}), source.connect(conv={}), account.name)


def test_unique_values_that_change_rows(account, replica):
    execute(account, "CREATE TABLE t (id INT PRIMARY KEY, u INT UNIQUE, n INT)",
            "CREATE TABLE c (id INT PRIMARY KEY, t INT REFERENCES t (id) ON DELETE CASCADE "
            "ON UPDATE CASCADE)", "INSERT t VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0), (4, 4, 0)",
            "INSERT c VALUES (1, 1), (2, 2)")
    generator = random.Random(1)
    with account.connect(f"{account.name}_a") as connection:
        for _ in range(150):
            query_rows(connection, "BEGIN")
            for _ in range(generator.randrange(1, 9)):
                first, second = generator.randrange(8), generator.randrange(8)
                get_error_number(connection, generator.choice([
                    f"UPDATE t SET u = {first} WHERE id = {second}",
                    f"UPDATE t SET u = NULL, n = n + 1 WHERE id = {second}",
                    f"UPDATE t SET id = {first} WHERE u = {second}",
                    f"REPLACE t VALUES ({first}, {second}, 0)", "UPDATE t SET n = n + 1",
                    f"REPLACE c VALUES ({first}, {second})"]))
            query_rows(connection, generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
    replica.assert_same_contents()


def test_in_place_restore_and_clone(account, cluster, replica, tmp_path):
    change_schema(account, replica.server)
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    execute(account, "DELETE FROM parent WHERE id = 3", "ALTER TABLE audit ADD x INT",
            "DROP VIEW a, v", "DROP FUNCTION f", "DROP TRIGGER one", "CREATE TABLE new SELECT 1 x",
            f"DROP DATABASE {account.name}_b", f"CREATE DATABASE {account.name}_new",
            f"CREATE TABLE {account.name}_new.t SELECT 1 x")
    cluster.run("restore", account.name, "--in-place", "--snapshot", tmp_path / "snapshot")
    replica.assert_same_contents()
    cluster.run("clone", f"{account.name}/{account.name}_a", f"{account.name}/{account.name}_clone")
    execute(account, f"UPDATE {account.name}_clone.parent SET added = 'x'")
    replica.assert_same_contents()


def run_transfers(account, port, stop_event):
    with open_connection(port, account.name, account.password, f"{account.name}_a") as connection:
        for index in itertools.count():
            if stop_event.is_set():
                return
            get_error_number(connection, f"UPDATE t SET n = n + 1 WHERE id = {index % 50 + 1}")
            get_error_number(connection, f"INSERT {account.name}_b.log VALUES ({index})")


@pytest.mark.parametrize("uses_gtid", [True, False], ids=["gtid", "file"])
def test_dump_and_follow_through_moves_and_failovers(make_cluster, source, tmp_path, uses_gtid):
    cluster = make_cluster(gateway_count=1)
    account = create_account(cluster)
    port = cluster.gateways[0].sql_port
    execute(account, "CREATE TABLE t (id INT PRIMARY KEY, n INT, u INT UNIQUE, pad TEXT)",
            "SET max_recursive_iterations = 10000",
            "INSERT t WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s "
            "WHERE i < 3000) SELECT i, 0, i, REPEAT('x', 1000) FROM s",
            f"CREATE TABLE {account.name}_b.log (n INT)")
    binlog_command = [*make_client_command("mariadb-binlog", port, account.name, account.password),
                      "--read-from-remote-server", "--stop-never", get_first_file_name(account)]
    with closing(Replica(source, account, port)) as replica, \
            open(tmp_path / "binlog", "wb") as output, \
            subprocess.Popen(binlog_command, stdout=output) as follower:
        try:
            with run_in_background(lambda stop_event: run_transfers(account, port, stop_event)):
                dump = subprocess.check_output([
                    *make_client_command("mariadb-dump", port, account.name, account.password),
                    "--single-transaction", "--master-data=2", "--gtid", "--databases",
                    f"{account.name}_a", f"{account.name}_b"])
                run_script(source, dump)
                if uses_gtid:
                    replica.start_at_gtid(re.findall(r"gtid_slave_pos='(.*)'", dump.decode())[0])
                else:
                    replica.start_at_file(re.findall(r"LOG_FILE='(.*)'", dump.decode())[0])
                for index in range(3):
                    execute(account, "UPDATE t SET u = u + 1, pad = REPEAT(UUID(), 30) "
                            "WHERE id > 50 ORDER BY u DESC")
                    replica.execute("STOP SLAVE IO_THREAD")
                    replica.execute("START SLAVE IO_THREAD")
                    account.move_to(account.get_status()["standby"])
                    execute(account, f"ALTER TABLE t ADD c{index} INT DEFAULT (id + {index})")
                    wait_until(lambda: account.get_status()["standby"])
                    owner = cluster.get_server(account.get_owner())
                    owner.kill()
                    wait_until(lambda: account.get_owner() != owner.name)
                    owner.start()
                    wait_until(lambda: account.get_status()["standby"])
            replica.assert_same_contents()
            assert follower.poll() is None
        finally:
            follower.kill()
    sequences = [int(number) for number in
                 re.findall(rb"\tGTID \d+-\d+-(\d+)", (tmp_path / "binlog").read_bytes())]
    assert len(sequences) > 20 and sequences == list(range(1, len(sequences) + 1))


def test_old_positions_come_from_the_archive(make_cluster, source):
    cluster = make_cluster(server_count=1, copies=1, settings={
        "archive.upload_interval": "100ms", "change_log.segment_size": "64KiB"})
    account = create_account(cluster)
    change_schema(account, source)
    execute(account, "CREATE TABLE large (id INT PRIMARY KEY, v LONGTEXT)",
            "INSERT large VALUES (1, REPEAT('x', 5000000))",
            *(f"UPDATE large SET v = REPEAT('{index}', 30000)" for index in range(10)))
    wait_until_archived(cluster)
    cluster.run("log", "discard", account.name, "--accept-history-loss")
    assert account.get_status()["databases"][0]["oldest_position"] > 1
    with closing(Replica(source, account, cluster.servers[0].sql_port)) as replica:
        replica.start_at_gtid("")
        replica.assert_same_contents()


def test_slow_reader_does_not_keep_history(make_cluster):
    cluster = make_cluster(server_count=1, copies=1, settings={
        "archive.url": "", "change_log.segment_size": "64KiB"})
    account = create_account(cluster)
    execute(account, "CREATE TABLE t (v LONGTEXT)")
    with account.connect() as reader:
        reader._sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        start_dump(reader, get_first_file_name(account))
        execute(account, *["INSERT t VALUES (REPEAT('x', 1000000))"] * 30)

        def discard_history():
            result = cluster.run_json("log", "discard", account.name, "--accept-history-loss")
            return result["retained_bytes"] < 5_000_000

        wait_until(discard_history, timeout=120)
        with pytest.raises(pymysql.Error, match="retention has removed") as raised:
            while True:
                reader._read_packet()
    assert raised.value.args[0] == UNREADABLE_BINLOG


def test_privileges(account):
    user = f"{account.name}_replica"
    account.execute(f"CREATE USER {user} IDENTIFIED BY '{account.password}'",
                    f"GRANT ALL ON {account.name}_a.* TO {user}")
    file_name = read_binlog_file_name(account)
    with open_connection(account.cluster.servers[1].sql_port, user, account.password) as connection:
        assert get_error_number(connection, "SHOW MASTER STATUS") == 1227
        assert read_dump_error(connection, file_name)[0] == 1227
        account.execute(f"GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO {user}")
        assert "REPLICATION SLAVE, BINLOG MONITOR ON" in query_rows(connection, "SHOW GRANTS")[0][0]
        start_dump(connection, query_rows(connection, "SHOW BINLOG STATUS")[0][0])
        connection._read_packet()
        account.execute(f"REVOKE REPLICATION SLAVE ON *.* FROM {user}")
        with pytest.raises(pymysql.Error, match="REPLICATION SLAVE"):
            while True:
                connection._read_packet()


def test_invalid_positions(account, cluster):
    first_file = get_first_file_name(account)
    other_file = get_first_file_name(create_account(cluster))
    with account.connect(server="s1") as connection:
        for file_name, offset, message in [
            ("mysql-bin.000001", 4, f"the first one is {first_file}"),
            (other_file, 4, "another account"), (first_file + "000", 4, "beyond the binlog's end"),
            (first_file, 5, "no event starts"), (first_file, 10 ** 6, "no event starts"),
        ]:
            number, text = read_dump_error(connection, file_name, offset)
            assert number == UNREADABLE_BINLOG and message in text
        query_rows(connection, "SET @slave_connect_state = '0-1-5'")
        assert "no entry for this account" in read_dump_error(connection, "")[1]
        assert query_value(connection, "SELECT 1") == 1


def test_number_of_readers_is_limited(account):
    connections = [account.connect() for _ in range(17)]
    file_name = read_binlog_file_name(account)
    for connection in connections[:-1]:
        start_dump(connection, file_name)
        connection._read_packet()
    assert "limit=16" in read_dump_error(connections[-1], file_name)[1]
    for connection in connections:
        connection.close()


def test_position_from_before_a_recovery_is_refused(make_cluster):
    cluster = make_cluster(server_count=2)
    account = create_account(cluster)
    file_name = read_binlog_file_name(account)
    wait_until_archived(cluster)
    replacement = make_cluster(server_count=1, copies=1)
    url = f"file://{cluster.directory}/archive"
    cluster.stop()
    replacement.run("restore", "--all", "--archive", url)
    with open_connection(
            replacement.servers[0].sql_port, account.name, account.password) as connection:
        number, text = read_dump_error(connection, file_name)
    assert number == UNREADABLE_BINLOG and re.search("recovered|another account", text), text
