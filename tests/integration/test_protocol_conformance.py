"""Packet sequences that tenantdb and MariaDB must answer alike. Each test runs on both."""

import uuid
from typing import Iterator

import pytest

from harness.raw_client import IGNORE_SPACE, NATIVE_PASSWORD, RawClient, get_error_code
from harness.tenant import Tenant

DATE, TIME, DATETIME = 10, 11, 12
MULTI_STATEMENTS, MORE_RESULTS = 1 << 16, 1 << 3


def test_ignore_space_sets_the_sql_mode(tenant: Tenant) -> None:
    for capabilities, expected in [(IGNORE_SPACE, b"\x011"), (0, b"\x010")]:
        with RawClient(tenant.port, capabilities) as client:
            client.log_in(tenant.user, tenant.password)
            assert client.read_rows(b"\3SELECT @@sql_mode LIKE '%IGNORE_SPACE%'") == [expected]


def test_temporal_parameters(tenant: Tenant) -> None:
    with RawClient(tenant.port) as client:
        client.log_in(tenant.user, tenant.password)
        statement = client.prepare("SELECT CONCAT(?, '|', ? + 0)")
        for field_type, value, expected in [
            (DATE, b"\4\xe5\7\2\3", b"2021-02-03|20210203"),
            (DATETIME, b"\4\xe5\7\2\3", b"2021-02-03 00:00:00|20210203000000"),
            (DATE, b"\7\xe5\7\2\3\4\5\6", b"2021-02-03|20210203"),
            (DATE, b"\0", b"0000-00-00|0"),
            (TIME, b"\x08\0\x22\0\0\0\x16\2\3", b"838:02:03|8380203"),
            (TIME, b"\x08\0\x22\0\0\0\x17\2\3", b"838:59:59|8385959"),
            (TIME, b"\x08\0\x64\0\0\0\1\2\3", b"838:59:59|8385959"),
        ]:
            command = b"\x17" + statement + b"\0\1\0\0\0\0\1" + bytes([field_type, 0] * 2)
            assert [row[3:] for row in client.read_rows(command + value * 2)] == [expected]


@pytest.fixture
def table_client(tenant: Tenant) -> Iterator[RawClient]:
    """Its default database has the table `t` and the view `v`."""
    database = f"d{uuid.uuid4().hex}"
    tenant.execute(
        f"CREATE DATABASE {database}", f"CREATE TABLE {database}.t (a INT)",
        f"CREATE VIEW {database}.v AS SELECT 1")
    with RawClient(tenant.port) as client:
        client.log_in(tenant.user, tenant.password, database)
        yield client


def describe_preparation(client: RawClient, statement: str) -> tuple[int, bool]:
    """Returns the column count, and whether the preparation clears earlier warnings."""
    client.run_command(b"\3DROP TABLE IF EXISTS missing")
    header = client.run_command(b"\x16" + statement.encode())
    assert header and header[0] == 0, header
    if header[7]:
        client.read_until_eof()  # The parameters.
    column_count = len(client.read_until_eof()) if header[5] else 0
    return column_count, client.read_rows(b"\3SHOW WARNINGS") == []


def test_preparation_reports_columns_and_clears_warnings(table_client: RawClient) -> None:
    expected = {
        "CHECK TABLE missing": (4, True), "CHECKSUM TABLE t": (2, True),
        "DROP TABLE t": (0, True), "DROP VIEW v": (0, True), "TRUNCATE t": (0, True),
        "CREATE TABLE u (a INT)": (0, True), "CREATE VIEW w AS SELECT 1": (0, True),
        "CREATE INDEX i ON t (a)": (0, True), "RENAME TABLE t TO u": (0, True),
        "LOCK TABLES t READ": (0, True), "CREATE DATABASE e": (0, False), "SELECT 1": (1, False),
        "SHOW FULL TABLES FROM missing": (2, True), "SHOW COLUMNS FROM missing": (6, True),
        "SHOW CREATE TABLE t": (2, True), "SHOW CREATE TABLE v": (4, True),
        "SHOW VARIABLES WHERE Value = 'x'": (2, True), "SHOW GRANTS": (1, False),
        "SHOW WARNINGS": (0, False), "SHOW COUNT(*) WARNINGS": (1, False),
        "SHOW PROCESSLIST": (0, False), "SHOW ENGINES": (0, True),
    }
    assert {text: describe_preparation(table_client, text) for text in expected} == expected


def test_preparation_resolves_nested_queries(table_client: RawClient) -> None:
    expected = {
        "SET STATEMENT max_statement_time = 5 FOR SELECT a FROM t": (1, True),
        "SET @a = (SELECT a FROM t)": (0, True), "DO (SELECT a FROM t)": (0, True),
        "FLUSH TABLES t": (0, True), "FLUSH TABLES": (0, False), "DO ?, 1": (0, False),
        "SET @a = ?, sql_mode = ANSI, autocommit = ON, time_zone = DEFAULT": (0, False),
        "SET NAMES latin1": (0, False), "SET time_zone = ?": (0, False),
        "SET STATEMENT sql_mode = '' FOR SHOW TABLES": (1, True),
    }
    assert {text: describe_preparation(table_client, text) for text in expected} == expected


@pytest.mark.parametrize("text", [
    "SET STATEMENT max_statement_time = 5 FOR SELECT a FROM missing",
    "SET @a = (SELECT a FROM missing)", "SET time_zone = (SELECT a FROM missing)",
    "DO (SELECT a FROM missing)",
])
def test_preparation_reports_a_missing_nested_table(table_client: RawClient, text: str) -> None:
    table_client.send_command(b"\x16" + text.encode())
    assert table_client.read_packet()[:3] == b"\xff" + (1146).to_bytes(2, "little")


def test_preparation_changes_no_variable(table_client: RawClient) -> None:
    query = b"\3SELECT @a, @@sql_mode, @@max_statement_time"
    expected_rows = table_client.read_rows(query)
    for text in ["SET @a = 1, sql_mode = ''", "DO @a := 1",
                 "SET STATEMENT sql_mode = '', max_statement_time = 5 FOR SELECT @a := 1"]:
        describe_preparation(table_client, text)
    assert table_client.read_rows(query) == expected_rows


def test_out_of_range_date_parameter_becomes_zero(table_client: RawClient) -> None:
    statement = table_client.prepare("SELECT CONCAT(?)")
    command = b"\x17" + statement + b"\0\1\0\0\0\0\1" + bytes([DATE, 0]) + b"\4\xe5\7\x0d\3"
    assert [row[3:] for row in table_client.read_rows(command)] == [b"0000-00-00"]
    assert len(table_client.read_rows(b"\3SHOW WARNINGS")) == 1


def test_end_of_columns_counts_the_warnings_so_far(table_client: RawClient) -> None:
    table_client.run_command(b"\3SET sql_mode = 'ERROR_FOR_DIVISION_BY_ZERO'")
    statement = table_client.prepare("SELECT 1 FROM DUAL WHERE 1 / 0")
    table_client.run_command(b"\x17" + statement + b"\0\1\0\0\0")
    _, end_of_columns, end_of_rows = (table_client.read_packet() for _ in range(3))
    assert end_of_columns == end_of_rows == b"\xfe\1\0\2\0"


@pytest.mark.parametrize("is_prepared, text, expected_flags", [
    (True, "CALL p()", [True, True]),
    (False, "CALL p()", [True, True]),
    (True, "BEGIN NOT ATOMIC SELECT 1; END", [True]),
    (False, "SELECT 1; SHOW TABLES; SELECT 2", [True, True, False]),
    (False, "SELECT 1; ", [False]),
    (True, "SELECT 1", [False]),
])
def test_end_of_columns_announces_more_results(
    tenant: Tenant, is_prepared: bool, text: str, expected_flags: list[bool]
) -> None:
    tenant.execute("CREATE PROCEDURE p() BEGIN SELECT 1; SELECT 2; END")
    with RawClient(tenant.port, MULTI_STATEMENTS) as client:
        client.log_in(tenant.user, tenant.password, tenant.database)
        client.send_command(
            b"\x17" + client.prepare(text) + b"\0\1\0\0\0" if is_prepared
            else b"\3" + text.encode())
        for expected_flag in expected_flags:
            assert client.read_packet() == b"\1"  # The column count.
            client.read_packet()
            end_of_columns = client.read_packet()
            assert end_of_columns and bool(end_of_columns[3] & MORE_RESULTS) == expected_flag
            client.read_until_eof()


@pytest.mark.parametrize("plugin, expected_marker", [(NATIVE_PASSWORD.upper(), 0), (b"", 0xFE)])
def test_plugin_name(tenant: Tenant, plugin: bytes, expected_marker: int) -> None:
    with RawClient(tenant.port) as client:
        reply = client.log_in(tenant.user, tenant.password, plugin=plugin)
        assert reply and reply[0] == expected_marker


def test_omitted_plugin_name_means_native_password(tenant: Tenant) -> None:
    with RawClient(tenant.port) as client:
        response = client.make_handshake_response(tenant.user, tenant.password, plugin=b"")
        client.send_packet(response[:-1])
        assert client.read_packet() == b"\0\0\0\2\0\0\0"


@pytest.mark.parametrize("byte_count, expected_error", [(0, 1045), (20, 1045), (21, 1043)])
def test_length_of_the_password_response(
    tenant: Tenant, byte_count: int, expected_error: int
) -> None:
    with RawClient(tenant.port) as client:
        client.log_in(tenant.user, "unused", plugin=b"caching_sha2_password")
        client.send_packet(b"x" * byte_count)
        assert get_error_code(client.read_packet()) == expected_error


def test_user_name_is_converted_and_unquoted(tenant: Tenant) -> None:
    user = f"andré_{uuid.uuid4().hex[:8]}"
    tenant.execute(f"CREATE USER '{user}' IDENTIFIED BY 'secret'")
    for name, collation_id in [(user, 45), (user, 8), (f"'{user}'", 45)]:
        with RawClient(tenant.port) as client:
            assert get_error_code(client.log_in(name, "secret", collation_id=collation_id)) is None


def test_new_collations_have_an_id_that_drivers_know(tenant: Tenant) -> None:
    with RawClient(tenant.port) as client:
        client.log_in(tenant.user, tenant.password)
        client.run_command(b"\3SET character_set_results = NULL")
        client.run_command(b"\3SELECT 'a' COLLATE utf8mb4_uca1400_as_cs")
        (column,) = client.read_until_eof()
        assert int.from_bytes(column[-12:-10], "little") == 224
