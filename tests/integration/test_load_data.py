"""LOAD DATA LOCAL INFILE."""

import random
import subprocess
from pathlib import Path
from typing import Any

import pymysql
import pytest
from pymysql.constants import CLIENT

from harness import Account, MariaDb
from harness.raw_client import LOCAL_FILES, RawClient, get_error_code
from harness.sql import Connection, query_rows
from harness.tenant import Tenant

FORMATS = [
    "",
    "FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '\"'",
    "FIELDS TERMINATED BY ',' ENCLOSED BY '\"' ESCAPED BY '\"' LINES TERMINATED BY '\\r\\n'",
    "FIELDS TERMINATED BY ',,' ESCAPED BY '' LINES STARTING BY 'x' IGNORE 1 LINES",
    "CHARACTER SET latin1 FIELDS TERMINATED BY 0x2c IGNORE 2 ROWS",
]
TARGETS = ["", "(a, @value, b) SET c = CONCAT(@value, '-', a)", "(id, c)"]
FRAGMENTS = [*"12x,,,\t\t\"\"\n\n\\N é", "\r\n", "\\N", "NULL", '","', "\\n", "\\\n"]


def get_outcome(connection: Connection, statement: str) -> Any:
    query_rows(connection, "TRUNCATE t")
    try:
        affected_rows = connection.query(statement)
    except pymysql.Error as error:
        return error.args[0]
    return affected_rows, query_rows(connection, "SELECT a, b, c FROM t ORDER BY id")


def test_generated_files_match_mariadb(account: Account, mariadb: MariaDb, tmp_path: Path) -> None:
    generator = random.Random(1)
    path = tmp_path / "rows.csv"
    with Tenant.create_in_account(account).connect(local_infile=True) as actual:
        with Tenant.create_in_mariadb(mariadb).connect(local_infile=True) as expected:
            for connection in (actual, expected):
                query_rows(connection, "CREATE TABLE t (a VARCHAR(4), b TEXT NOT NULL, "
                           "c VARCHAR(30) DEFAULT 'c', id SERIAL INVISIBLE)")
            for _ in range(400):
                fragments = generator.choices(FRAGMENTS, k=generator.randint(0, 25))
                contents = "".join(fragments).encode()
                # MariaDB takes a closing quote at the end of a file for an escape character.
                path.write_bytes(contents.rstrip(b'"'))
                statement = " ".join([
                    f"LOAD DATA LOCAL INFILE '{path}'", generator.choice(["", "REPLACE"]),
                    "INTO TABLE t", generator.choice(FORMATS), generator.choice(TARGETS)])
                assert get_outcome(actual, statement) == get_outcome(expected, statement), (
                    statement, contents)


def test_import_program_counts_duplicates(tenant: Tenant, tmp_path: Path) -> None:
    tenant.execute("CREATE TABLE t (id INT PRIMARY KEY, name TEXT)")
    (tmp_path / "t.txt").write_text("1\ta\n2\tb\n1\tc\n")
    for option, expected_counts, expected_name in [
        ("--ignore", "Records: 3  Deleted: 0  Skipped: 1", "a"),
        ("--replace", "Records: 3  Deleted: 1  Skipped: 0", "c"),
    ]:
        command = [*tenant.make_command("mariadb-import"), "--local", option, tenant.database]
        result = subprocess.run([*command, tmp_path / "t.txt"], capture_output=True, check=True)
        assert expected_counts in result.stdout.decode()
        assert tenant.execute("SELECT name FROM t ORDER BY id") == [(expected_name,), ("b",)]


def test_files_among_several_statements(tenant: Tenant, tmp_path: Path) -> None:
    (tmp_path / "a").write_text("1\n")
    (tmp_path / "b").write_text("2\n")
    load = f"LOAD DATA LOCAL INFILE '{tmp_path}/%s' INTO TABLE t"
    with tenant.connect(local_infile=True, client_flag=CLIENT.MULTI_STATEMENTS) as connection:
        tenant.move()
        with connection.cursor() as cursor:
            cursor.execute(f"CREATE TABLE t (n INT); BEGIN; {load % 'a'}; ROLLBACK; "
                           f"{load % 'b'}; {load % 'a'}; INSERT INTO t VALUES (3)")
        assert query_rows(connection, "SELECT n FROM t ORDER BY n") == [(1,), (2,), (3,)]


def test_errors_precede_the_request_for_the_file(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE t (n INT)")
    for capabilities, table, expected_error in [(0, b"t", 4166), (LOCAL_FILES, b"missing", 1146)]:
        with RawClient(tenant.port, capabilities) as client:
            client.log_in(tenant.user, tenant.password, tenant.database)
            reply = client.run_command(b"\3LOAD DATA LOCAL INFILE 'a' INTO TABLE " + table)
            assert get_error_code(reply) == expected_error
            assert client.read_rows(b"\3SELECT 1") == [b"\x011"]


def test_move_while_the_file_is_sent(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute("CREATE TABLE t (n INT)")
    with RawClient(tenant.port, LOCAL_FILES) as client:
        client.log_in(tenant.user, tenant.password, tenant.database)
        assert client.run_command(b"\3LOAD DATA LOCAL INFILE 'a' INTO TABLE t") == b"\xfba"
        client.send_packet(b"\xef\xbb\xbf1\n2")
        tenant.move()
        client.send_packet(b"2\n")
        client.send_packet(b"")
        assert (client.read_packet() or b"").startswith(b"\0\2")
    assert tenant.execute("SELECT n FROM t ORDER BY n") == [(1,), (22,)]
    account.verify()


def test_oversized_file_and_server_file_are_refused(account: Account, tmp_path: Path) -> None:
    path = tmp_path / "large"
    path.write_bytes(b"1\n" * (32 << 20))
    with Tenant.create_in_account(account).connect(local_infile=True) as connection:
        query_rows(connection, "CREATE TABLE t (n INT)")
        for keyword, expected_error in [("LOCAL", "1153"), ("", "1235")]:
            with pytest.raises(pymysql.Error, match=expected_error):
                query_rows(connection, f"LOAD DATA {keyword} INFILE '{path}' INTO TABLE t")
        assert query_rows(connection, "SELECT COUNT(*) FROM t") == [(0,)]
