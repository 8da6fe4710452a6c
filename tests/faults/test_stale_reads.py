"""A paused owner resumes with statements waiting, and can reach nobody who knows its successor."""

import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from faults.admin import wait_until_healthy
from harness import query_rows

SETUP = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, v INT)",
    "INSERT INTO t VALUES (1, 1), (2, 2)", "CREATE TABLE dropped (a INT)",
    "CREATE VIEW constant AS SELECT 1 AS a", "CREATE USER web", "GRANT ALL ON d.* TO web",
    "CREATE DATABASE dropped", "CREATE TABLE locked (a INT)", "INSERT INTO t VALUES (3, 3)",
]
CHANGES = [
    "UPDATE t SET v = 9", "DELETE FROM t WHERE id = 2", "ALTER TABLE t ADD extra INT",
    "CREATE TABLE created (a INT)", "DROP TABLE dropped", "CREATE DATABASE created",
    "CREATE OR REPLACE VIEW constant AS SELECT 2 AS a", "DO GET_LOCK('mutex', 0)",
    "REVOKE ALL ON d.* FROM web", "DROP DATABASE dropped",
]
READS = [
    "SELECT * FROM t", "SELECT v FROM t WHERE id = 1 FOR UPDATE", "SELECT extra FROM t",
    "SELECT * FROM created", "SELECT * FROM dropped WHERE 0", "SELECT * FROM constant",
    "SET @a = (SELECT a FROM constant); SELECT @a", "EXPLAIN SELECT * FROM dropped",
    "SHOW TABLES", "SHOW DATABASES", "SHOW CREATE TABLE t", "SHOW GRANTS FOR web",
    "SELECT table_name FROM information_schema.tables WHERE table_schema = 'd'",
    "CHECKSUM TABLE t", "USE created", "SELECT IS_FREE_LOCK('mutex')",
    "SELECT GET_LOCK('mutex', 0)", "LOCK TABLES dropped READ",
    "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT v FROM t; COMMIT",
    "BEGIN; INSERT INTO t (id) VALUES (2); ROLLBACK",
    "CREATE TEMPORARY TABLE copy SELECT v FROM t; SELECT * FROM copy",
    "CREATE TEMPORARY TABLE copy LIKE dropped", "USE dropped", "UPDATE dropped SET a = 1 WHERE 0",
    "PREPARE p FROM 'SELECT * FROM dropped'",
    "BEGIN; DELETE FROM t WHERE id = 2; SELECT ROW_COUNT(); ROLLBACK",
]
# Each takes a lock before the pause, and then ends its use.
LOCK_RELEASES = {
    "DO GET_LOCK('first', 0)": "SELECT RELEASE_LOCK('first')",
    "DO GET_LOCK('second', 0)": "SELECT RELEASE_ALL_LOCKS()",
    "LOCK TABLES locked READ": "UNLOCK TABLES",
    "BEGIN; SELECT v FROM t WHERE id = 3 FOR UPDATE": "COMMIT",
}


def run_script(connection, script):
    try:
        return [query_rows(connection, statement) for statement in script.split(";")]
    except pymysql.Error as error:
        connection.rollback()
        return error.args[0]


def test_replaced_owner_gives_no_stale_reply(make_cluster):
    def read_replies():
        for script in READS:
            with account.connect("d") as connection:
                yield run_script(connection, script)

    cluster = make_cluster(server_count=2)
    owner, standby = cluster.servers
    account = cluster.create_account(server=owner.name)
    account.execute(*SETUP)
    wait_until_healthy(cluster.directory)
    stale_replies = list(read_replies())
    connections = [account.connect("d", owner.name) for _ in READS]
    holders = [account.connect("d", owner.name) for _ in LOCK_RELEASES]
    for holder, script in zip(holders, LOCK_RELEASES):
        run_script(holder, script)
    owner.pause()
    with account.connect("d", standby.name) as writer, ThreadPoolExecutor(64) as executor:
        for statement in CHANGES:
            query_rows(writer, statement)
        expected = dict(zip(READS, read_replies()))
        assert not [script for script, reply in zip(READS, stale_replies)
                    if reply == expected[script]]
        replies = executor.map(run_script, connections, READS)
        release_errors = executor.map(run_script, holders, LOCK_RELEASES.values())
        others = [standby, *cluster.etcd_members]
        for member in others:
            member.pause()
        owner.resume()
        time.sleep(0.2)
        for member in others:
            member.resume()
        assert dict(zip(READS, replies)) == expected
        assert list(release_errors) == [1213] * len(LOCK_RELEASES)
