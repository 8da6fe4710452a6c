"""Packet sequences that tenantdb and MariaDB must answer alike. Each test runs on both."""

import uuid

import pytest

from harness.raw_client import IGNORE_SPACE, NATIVE_PASSWORD, RawClient, get_error_code
from harness.tenant import Tenant

DATE, TIME, DATETIME = 10, 11, 12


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
