"""Dumps travel between MariaDB, MySQL and tenantdb without a changed row or definition."""

import json
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

import pymysql
import pytest

from harness import Account, MariaDb
from harness.sql import query_rows
from harness.tenant import Tenant

DUMPS = Path(__file__).parent / "dumps"


def import_dump(tenant: Tenant, dump: bytes) -> None:
    command = [*tenant.make_command("mariadb"), tenant.database]
    result = subprocess.run(command, input=dump, capture_output=True, check=False)
    assert result.returncode == 0, result.stderr[-1000:]


def create_dump(tenant: Tenant, *options: str) -> bytes:
    command = [*tenant.make_command("mariadb-dump"), *options, tenant.database]
    result = subprocess.run(command, capture_output=True, check=False)
    assert (result.returncode, result.stderr) == (0, b"")
    return result.stdout


def read_rows(tenant: Tenant) -> dict[str, list[str]]:
    """Returns the rows of every table and view, as the server formats them."""
    with tenant.connect(conv={}) as connection:
        query_rows(connection, "SET time_zone = '+00:00'")
        return {
            name: sorted(map(repr, query_rows(
                connection, f"SELECT * FROM `{name.replace('`', '``')}`")))
            for (name,) in query_rows(connection, "SHOW TABLES")
        }


def read_definitions(tenant: Tenant) -> list[Any]:
    tables = tenant.execute("SHOW FULL TABLES WHERE Table_type = 'BASE TABLE'")
    return [tenant.execute(f"SHOW CREATE TABLE `{name.replace('`', '``')}`") for name, _ in tables]


@pytest.fixture(scope="module")
def source(mariadb: MariaDb) -> Tenant:
    tenant = Tenant.create_in_mariadb(mariadb)
    import_dump(tenant, (DUMPS / "shop.sql").read_bytes())
    return tenant


@pytest.mark.parametrize("options", [
    [],
    ["--single-transaction", "--routines", "--events", "--hex-blob"],
    ["--skip-extended-insert", "--complete-insert", "--order-by-primary", "--no-autocommit"],
], ids=["default", "snapshot", "row-by-row"])
def test_round_trip(source: Tenant, account: Account, mariadb: MariaDb, options: list[str]) -> None:
    tenant = Tenant.create_in_account(account)
    dump = create_dump(source, *options)
    import_dump(tenant, dump)
    import_dump(tenant, dump)
    assert read_rows(tenant) == read_rows(source)
    assert read_definitions(tenant) == read_definitions(source)

    destination = Tenant.create_in_mariadb(mariadb)
    # The definer is a login of the account, which MariaDB does not have.
    import_dump(destination, re.sub(rb"DEFINER=`\S+`", b"", create_dump(tenant, *options)))
    assert read_rows(destination) == read_rows(source)
    assert read_definitions(destination) == read_definitions(source)
    account.verify()


def test_comparison_detects_a_changed_row(source: Tenant, mariadb: MariaDb) -> None:
    copy = Tenant.create_in_mariadb(mariadb)
    import_dump(copy, create_dump(source).replace(b"'A '", b"'A'"))
    assert read_rows(copy) != read_rows(source)


def test_mysql_dump(source: Tenant, account: Account, mariadb: MariaDb) -> None:
    tenant = Tenant.create_in_account(account)
    import_dump(tenant, (DUMPS / "mysql.sql").read_bytes())
    assert read_rows(tenant) == read_rows(source)

    destination = Tenant.create_in_mariadb(mariadb)
    import_dump(destination, re.sub(rb"DEFINER=`\S+`", b"", create_dump(tenant)))
    assert read_rows(destination) == read_rows(source)


def test_mysql_dump_of_varied_schema(account: Account) -> None:
    """mysql_varied.json has the rows of each table and view, as read_rows() got them from MySQL."""
    tenant = Tenant.create_in_account(account)
    import_dump(tenant, (DUMPS / "mysql_varied.sql").read_bytes())
    assert read_rows(tenant) == json.loads((DUMPS / "mysql_varied.json").read_text())
    assert tenant.execute(
        "INSERT INTO keyless VALUES (7)", "INSERT INTO users (email) VALUES ('new@x')",
        "SELECT my_row_id, LENGTH(uuid) FROM keyless, users WHERE a = 7 AND email = 'new@x'",
    ) == [(3, 16)]
    account.verify()


def test_mysql_dump_with_expressions_and_collations(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    import_dump(tenant, (DUMPS / "mysql_expressions.sql").read_bytes())
    assert read_rows(tenant) == json.loads((DUMPS / "mysql_expressions.json").read_text())
    with pytest.raises(pymysql.IntegrityError, match="unique_email"):
        tenant.execute("INSERT INTO members (email) VALUES ('a@X')")
    assert tenant.execute(
        "INSERT INTO members (email) VALUES ('c@x')", "SELECT settings FROM members WHERE id > 2",
    ) == [('{"a": 1.5, "theme": "dark"}',)]
    account.verify()


def test_index_on_an_expression_loads_into_mariadb(account: Account, mariadb: MariaDb) -> None:
    source = Tenant.create_in_account(account)
    source.execute("CREATE TABLE t (a INT, UNIQUE KEY ((a DIV 10)))", "INSERT INTO t VALUES (11)")
    dump = create_dump(source)
    for tenant in [Tenant.create_in_mariadb(mariadb), source]:
        import_dump(tenant, dump)
        assert tenant.execute(
            "INSERT IGNORE INTO t VALUES (12), (21)", "SELECT * FROM t ORDER BY a",
        ) == [(11,), (21,)]


@pytest.mark.parametrize("convert", [
    lambda dump: dump.replace(b"\n", b"\r\n"),
    lambda dump: b"\xef\xbb\xbf" + dump,
], ids=["crlf", "byte-order-mark"])
def test_dump_saved_on_windows(
    source: Tenant, account: Account, convert: Callable[[bytes], bytes]
) -> None:
    """The client removes both, so the dump is also sent as it is, as import scripts do."""
    tenant = Tenant.create_in_account(account)
    dump = convert(create_dump(source))
    import_dump(tenant, dump)
    assert read_rows(tenant) == read_rows(source)

    tenant.execute(f"DROP DATABASE {tenant.database}", f"CREATE DATABASE {tenant.database}")
    with tenant.connect() as connection:
        for statement in re.split(rb";\r?\n", dump):
            connection.query(statement)
    assert read_rows(tenant) == read_rows(source)


@pytest.mark.parametrize("option", ["--lock-tables", "--single-transaction"])
def test_dump_is_consistent_during_writes_and_moves(
    account: Account, mariadb: MariaDb, option: str
) -> None:
    tenant = Tenant.create_in_account(account)
    filler = ",".join(f"({index}, REPEAT('x', 1000))" for index in range(2000))
    tenant.execute(
        "CREATE TABLE a_counter (n INT)", "CREATE TABLE c_counter (n INT)",
        "CREATE TABLE b_filler (id INT PRIMARY KEY, padding TEXT)",
        "INSERT INTO a_counter VALUES (0)", "INSERT INTO c_counter VALUES (0)",
        f"INSERT INTO b_filler VALUES {filler}",
    )
    is_done = threading.Event()

    def write_counters() -> None:
        with tenant.connect() as connection:
            while not is_done.is_set():
                query_rows(
                    connection, "UPDATE a_counter a, c_counter c SET a.n = a.n + 1, c.n = c.n + 1")

    def move_account() -> None:
        try:
            for _ in range(6):
                tenant.move()
        finally:
            is_done.set()

    dumps: list[bytes] = []
    with ThreadPoolExecutor() as pool:
        tasks = [pool.submit(write_counters), pool.submit(move_account)]
        while not dumps or not is_done.is_set():
            dumps.append(create_dump(tenant, option))
    for task in tasks:
        task.result()
    for dump in dumps:
        first, last = re.findall(rb"_counter` VALUES\s+\((\d+)\)", dump)
        assert (first, dump.count(b"x" * 1000)) == (last, 2000)
    destination = Tenant.create_in_mariadb(mariadb)
    import_dump(destination, dumps[-1])
    assert read_rows(destination)["b_filler"] == read_rows(tenant)["b_filler"]


def test_foreign_key_waits_for_its_parent_database(tenant: Tenant) -> None:
    """A dump creates the child first. --add-drop-database also drops the parent's database."""
    parent = f"{tenant.database}_parent"
    tenant.execute(
        "SET foreign_key_checks = 0",
        f"CREATE TABLE child (id INT REFERENCES {parent}.t (id) ON DELETE CASCADE)")
    for _ in range(2):
        assert tenant.execute(
            "SET foreign_key_checks = 0", f"DROP DATABASE IF EXISTS {parent}", "DELETE FROM child",
            f"CREATE DATABASE {parent}", f"CREATE TABLE {parent}.t (id INT PRIMARY KEY)",
            "SET foreign_key_checks = 1", f"INSERT INTO {parent}.t VALUES (1), (2)",
            "INSERT INTO child VALUES (1), (2)", f"DELETE FROM {parent}.t WHERE id = 1",
            "SELECT * FROM child",
        ) == [(2,)]


def test_comment_that_ends_with_a_lone_carriage_return_is_refused(account: Account) -> None:
    with pytest.raises(pymysql.ProgrammingError, match="lone CR"):
        account.execute("-- A dump\rCREATE DATABASE shop;\r")


def test_change_log_has_whole_executable_comments(account: Account) -> None:
    statement = "CREATE DATABASE shop /*!40100 DEFAULT CHARACTER SET latin1 */"
    account.execute(statement, "FLUSH BINARY LOGS")
    assert account.read_change_log("shop")[0]["ddl"] == statement


@pytest.mark.parametrize("script", ["cascades", "engines", "fulltext_myisam", "view_options"])
def test_own_dump_loads_into_another_account(account: Account, script: str) -> None:
    source = Tenant.create_in_account(account)
    # The scripts have statements that must fail.
    subprocess.run([*source.make_command("mariadb"), "--force", source.database], check=True,
                   input=(DUMPS.parent / "queries" / f"{script}.sql").read_bytes(),
                   capture_output=True)
    destination = Tenant.create_in_account(account.cluster.create_account())
    import_dump(destination, create_dump(source))
    assert read_rows(destination) == read_rows(source) != {}
    assert read_definitions(destination) == read_definitions(source)
    query = "SELECT table_name, check_option, collation_connection FROM information_schema.views"
    assert destination.execute(query) == source.execute(query)


@pytest.mark.parametrize("options", [[], ["--hex-blob"]], ids=["default", "hexadecimal"])
def test_spatial_round_trip(account: Account, mariadb: MariaDb, options: list[str]) -> None:
    origin, destination = Tenant.create_in_mariadb(mariadb), Tenant.create_in_mariadb(mariadb)
    origin.execute(
        "CREATE TABLE sites (location POINT NOT NULL, shape GEOMETRY, SPATIAL KEY (location))",
        "INSERT INTO sites VALUES (POINT(-0.1, 51.5), NULL), "
        "(POINT(0, 0), ST_GeomFromText('POLYGON((0 0,1 0,1 1,0 0))', 4326))")
    tenant = Tenant.create_in_account(account)
    import_dump(tenant, create_dump(origin, *options))
    import_dump(destination, create_dump(tenant, *options))
    assert read_rows(origin) == read_rows(tenant) == read_rows(destination)
    assert read_definitions(origin) == read_definitions(destination)
    account.verify()
