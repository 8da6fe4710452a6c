"""The wire protocol's limits and rare sequences, on the owner and through another server."""

import itertools
import socket
import ssl
import struct
from contextlib import ExitStack
from pathlib import Path
from typing import Callable, Iterator, Optional

import pymysql
import pytest

from harness import Account, Cluster, query_rows, query_value, wait_until
from harness.raw_client import (
    IGNORE_SPACE, MAX_FRAME_BYTES, NATIVE_PASSWORD, TLS, RawClient, compute_auth_response,
    get_error_code,
)

MAX_PACKET_BYTES = 64 << 20
QUERY, PING, CHANGE_USER, EXECUTE, LONG_DATA, CLOSE, FETCH, RESET_CONNECTION = (
    bytes([code]) for code in [0x03, 0x0E, 0x11, 0x17, 0x18, 0x19, 0x1C, 0x1F]
)
# No cursor, one iteration.
EXECUTE_OPTIONS = b"\0\1\0\0\0"


@pytest.fixture(params=["s0", "s1"], ids=["owner", "forwarded"])
def port(request: pytest.FixtureRequest, cluster: Cluster) -> int:
    return cluster.get_server(request.param).sql_port


@pytest.fixture
def client(account: Account, port: int) -> Iterator[RawClient]:
    with RawClient(port) as raw_client:
        assert raw_client.log_in(account.name, account.password) == b"\0\0\0\2\0\0\0"
        yield raw_client


def test_another_plugin_is_switched(account: Account, port: int) -> None:
    for password, expected_error in [(account.password, None), ("wrong", 1045)]:
        with RawClient(port) as client:
            request = client.log_in(account.name, "unused", plugin=b"caching_sha2_password")
            assert request == b"\xfe" + NATIVE_PASSWORD + b"\0" + client.challenge + b"\0"
            client.send_packet(compute_auth_response(password, client.challenge))
            reply = client.read_packet()
            assert reply and get_error_code(reply) == expected_error


def test_refused_login_closes_the_connection(account: Account, port: int) -> None:
    for user, password, database, expected_error in [
        (account.name, "wrong", "", 1045),
        ("nobody", account.password, "", 1045),
        ("", "", "", 1045),
        ("x" * 10000, "", "", 1045),
        (account.name, account.password, "missing", 1049),
    ]:
        with RawClient(port) as client:
            assert get_error_code(client.log_in(user, password, database)) == expected_error
            assert client.read_packet() is None
    for payload, expected_error in [(b"", 1043), (b"\xff" * 20, 1043), (b"x" * (1 << 20), 1153)]:
        with RawClient(port) as client:
            client.send_packet(payload)
            assert get_error_code(client.read_packet()) == expected_error


def test_failed_change_of_user_closes_the_connection(client: RawClient, account: Account) -> None:
    command = CHANGE_USER + account.name.encode() + b"\0\x14" + b"x" * 20 + b"\0"
    assert get_error_code(client.run_command(command)) == 1045
    assert client.read_packet() is None


def test_malformed_commands_leave_the_connection_usable(client: RawClient) -> None:
    statement = client.prepare("SELECT ?")
    execute = EXECUTE + statement + EXECUTE_OPTIONS
    for command, expected_error in [
        (b"", 1047),
        (b"\x12", 1047),
        (QUERY, 1065),
        (EXECUTE + b"\xff\0\0\0" + EXECUTE_OPTIONS, 1243),
        (FETCH + statement + b"\1\0\0\0", 1421),
        (execute, 1210),
        (execute + b"\0\0", 1210),  # No types.
        (execute + b"\0\1\x08\0\1", 1210),  # One byte of a BIGINT.
        (execute + b"\0\1\xfd\0\xfe" + b"\xff" * 8, 1210),  # A string of 2^64 - 1 bytes.
        (execute + b"\0\1\x05\0" + struct.pack("<d", float("nan")), 1210),
        (execute + b"\0\1\x10\0\1A", 1210),  # BIT.
        (execute + b"\0\1\x64\0\1A", 1210),  # No such type.
    ]:
        assert get_error_code(client.run_command(command)) == expected_error, command
    client.send_command(LONG_DATA + statement + b"\7\0data")
    assert get_error_code(client.run_command(execute + b"\0\1\xfd\0\1a")) == 1210
    assert client.read_rows(execute + b"\0\0\1b") == [b"\0\0\1b"]
    client.send_command(CLOSE + statement)
    assert get_error_code(client.run_command(execute + b"\0\0\1b")) == 1243


@pytest.mark.parametrize("is_long_data", [False, True])
def test_blob_parameter_is_binary(client: RawClient, is_long_data: bool) -> None:
    client.run_command(QUERY + b"SET NAMES latin1")
    statement = client.prepare("SELECT CONCAT(? = 'A', HEX(CONVERT(? USING utf8mb4)))")
    text_type, blob_type = b"\xfd\0", b"\xfc\0"
    for field_type, expected in [(text_type, b"1C383C2A9"), (blob_type, b"0C3A9")] * 2:
        command = EXECUTE + statement + EXECUTE_OPTIONS + b"\0\1" + field_type * 2 + b"\1a"
        if is_long_data:
            client.send_command(LONG_DATA + statement + b"\1\0\xc3\xa9")
        else:
            command += b"\2\xc3\xa9"
        assert [row[3:] for row in client.read_rows(command)] == [expected]


def test_last_prepared_statement_has_an_alias(client: RawClient) -> None:
    execute = EXECUTE + b"\xff" * 4 + EXECUTE_OPTIONS
    client.prepare("SELECT 'a'")
    client.prepare("SELECT 'b'")
    assert client.read_rows(execute) == [b"\0\0\1b"]
    assert get_error_code(client.run_command(b"\x16SELECT FROM")) == 1064
    assert get_error_code(client.run_command(execute)) == 1243


def test_query_may_end_with_a_terminator(client: RawClient) -> None:
    assert client.read_rows(QUERY + b"SELECT 1\0") == [b"\x011"]


def test_unsupported_client_character_set_is_refused(account: Account, port: int) -> None:
    for collation_id, expected_error in [(19, 1235), (8, None), (33, None), (255, None), (0, None)]:
        with RawClient(port) as client:
            reply = client.log_in(account.name, account.password, collation_id=collation_id)
            assert get_error_code(reply) == expected_error, collation_id


def test_ignore_space_follows_moves_until_a_reset(account: Account, port: int) -> None:
    query = QUERY + b"SELECT @@sql_mode LIKE '%IGNORE_SPACE%'"
    with RawClient(port, IGNORE_SPACE) as client:
        client.log_in(account.name, account.password)
        account.move_to("s2")
        assert client.read_rows(query) == [b"\x011"]
        client.run_command(RESET_CONNECTION)
        account.move_to("s0")
        assert client.read_rows(query) == [b"\x010"]


def test_reset_connection_drops_the_session_state(client: RawClient, account: Account) -> None:
    statement = client.prepare("SELECT 1")
    client.run_command(QUERY + b"SET @marker = 1, autocommit = 0")
    assert client.run_command(RESET_CONNECTION) == b"\0\0\0\2\0\0\0"
    account.move_to("s2")
    assert client.read_rows(QUERY + b"SELECT @marker, @@autocommit") == [b"\xfb\x011"]
    assert get_error_code(client.run_command(EXECUTE + statement + EXECUTE_OPTIONS)) == 1243


def test_wrong_sequence_id_closes_the_connection(client: RawClient) -> None:
    client.send_packet(PING)
    client.sequence_id = 0
    assert get_error_code(client.read_packet()) == 1156
    assert client.read_packet() is None


@pytest.mark.parametrize("payload_bytes", [MAX_FRAME_BYTES + offset for offset in (-1, 0, 9)])
def test_packets_around_the_frame_size(client: RawClient, payload_bytes: int) -> None:
    prefix = QUERY + b"SELECT LENGTH('"
    length = payload_bytes - len(prefix) - len(b"') AS n")
    (row,) = client.read_rows(prefix + b"x" * length + b"') AS n")
    assert int(row[1:]) == length
    (row,) = client.read_rows(QUERY + b"SELECT CONCAT(REPEAT('x', %d), 'y')" % (payload_bytes - 5))
    assert row.endswith(b"x" * (payload_bytes - 5) + b"y")


def test_oversized_packet_is_refused(client: RawClient) -> None:
    assert get_error_code(client.run_command(QUERY + b" " * (MAX_PACKET_BYTES - 1))) == 1153
    assert client.read_packet() is None


def test_long_data_is_limited(client: RawClient) -> None:
    statement = client.prepare("SELECT LENGTH(?)")
    for _ in range(5):
        client.send_command(LONG_DATA + statement + b"\0\0" + b"x" * (MAX_PACKET_BYTES // 4))
    reply = client.run_command(EXECUTE + statement + EXECUTE_OPTIONS + b"\0\1\xfc\0")
    assert get_error_code(reply) == 1210 and b"max_allowed_packet" in (reply or b"")


def test_large_commands_of_one_account_share_a_budget(account: Account, port: int) -> None:
    def send_large_command(tenant: Account) -> Optional[int]:
        with RawClient(port) as client:
            client.log_in(tenant.name, tenant.password)
            return get_error_code(client.run_command(QUERY + b"DO 1" + b" " * (2 << 20)))

    with ExitStack() as stack:
        for stalled_count in itertools.count():
            if send_large_command(account) == 1041:
                break
            assert stalled_count < 100
            stalled = stack.enter_context(RawClient(port))
            stalled.log_in(account.name, account.password)
            stalled.socket.sendall(struct.pack("<I", MAX_FRAME_BYTES))
        assert stalled_count >= 8
        assert send_large_command(account.cluster.create_account(server="s0")) is None
        assert account.execute("SELECT 1") == [(1,)]
    wait_until(lambda: send_large_command(account) is None, "the budget is released")


def test_idle_connection_is_closed_after_wait_timeout(client: RawClient) -> None:
    client.run_command(QUERY + b"SET wait_timeout = 1")
    assert client.read_packet() is None


def test_unread_result_suspends_its_statement(client: RawClient, account: Account) -> None:
    """The result has 10 GB, so a server that buffered it would not get here."""
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)",
        "INSERT INTO shop.t VALUES " + ",".join(f"({index})" for index in range(100)),
    )
    query = "SELECT REPEAT('x', 10000) FROM shop.t a, shop.t b, shop.t c"
    assert client.run_command(QUERY + query.encode()) == b"\1"

    def is_query_running() -> bool:
        return any(query in row for row in account.execute("SHOW FULL PROCESSLIST"))

    assert is_query_running()
    client.socket.shutdown(socket.SHUT_RDWR)
    client.__exit__()
    wait_until(lambda: not is_query_running(), "the statement ends with its connection")


def test_tls_unix_socket_and_server_limits(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=1, start=False)
    server = cluster.servers[0]
    socket_path = str(tmp_path / "mysql.sock")
    server.configure({
        "sql.socket": socket_path, "sql.require_tls": True, "sql.handshake_timeout": "3s",
        "sql.wait_timeout": 3600, "sql.max_connections": 3,
        "sql.certificate": server.get_setting("tls.certificate"),
        "sql.private_key": server.get_setting("tls.private_key"),
    })
    cluster.start()
    account = cluster.create_account()

    with RawClient(server.sql_port), RawClient(server.sql_port), RawClient(server.sql_port) as last:
        with RawClient(server.sql_port) as excess:
            assert get_error_code(excess.greeting) == 1040
        assert last.read_packet() is None
    authority = server.directory / server.get_setting("tls.authority")
    context = ssl.create_default_context(cafile=authority)
    context.check_hostname = False
    with wait_until(lambda: account.connect(ssl=context), ignored=(pymysql.Error,)) as connection:
        assert query_value(connection, "SELECT REPEAT('x', 1000000)") == "x" * 1000000
    with RawClient(server.sql_port, TLS) as client:
        # The flag starts TLS, also in a packet that is longer than a TLS request.
        client.send_packet(client.make_handshake_response(account.name, account.password))
        client.start_tls(context)
        assert client.log_in(account.name, account.password) == b"\0\0\0\2\0\0\0"
    with pytest.raises(pymysql.Error, match="3159"):
        account.connect()
    with account.connect(unix_socket=socket_path) as connection:
        assert query_rows(connection, "SELECT USER()") == [(f"{account.name}@localhost",)]
        assert query_rows(connection, "SELECT @@interactive_timeout") == [(3600,)]
        query_rows(connection, "ALTER USER CURRENT_USER REQUIRE SSL")
    with pytest.raises(pymysql.Error, match="1045"):
        account.connect(unix_socket=socket_path)
    account.connect(ssl=context).close()


def test_status_describes_the_tls_of_the_gateway(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(server_count=1, gateway_count=1, start=False)
    server = cluster.servers[0]
    cluster.gateways[0].configure({
        f"sql.{name}": str(server.directory / server.get_setting(f"tls.{name}"))
        for name in ["certificate", "private_key"]})
    cluster.start()
    account = cluster.create_account()
    context = ssl.create_default_context(
        cafile=server.directory / server.get_setting("tls.authority"))
    for member, options, expected in [
        ("s0", {}, "DISABLED"), ("g0", {}, "YES"), ("g0", {"ssl": context}, "YES")
    ]:
        with account.connect(None, member, **options) as connection:
            assert query_value(connection, "SELECT @@have_ssl") == expected
            status = dict(query_rows(connection, "SHOW STATUS"))
            negotiated = getattr(connection, "_sock").cipher()[:2] if options else ("", "")
            assert (status["Ssl_cipher"], status["Ssl_version"]) == negotiated
            assert status["Ssl_cipher"] in status["Ssl_cipher_list"].split(":")
