"""Server-side cursors. The runs on MariaDB show that the expected packets are the right ones."""

import os
import struct
from pathlib import Path

import pytest

from harness.raw_client import DEPRECATE_EOF, RawClient, get_error_code

CURSOR_EXISTS, LAST_ROW_SENT = 0x40, 0x80
NO_OPEN_CURSOR = 1421


def read_until_end(client):
    """Returns the packets before the closing one, and that one's cursor flags."""
    packets = []
    while (packet := client.read_packet())[0] != 0xFE:
        assert get_error_code(packet) is None, packet
        packets.append(packet)
    assert len(packet) == (7 if client.capabilities & DEPRECATE_EOF else 5)
    return packets, packet[3] & (CURSOR_EXISTS | LAST_ROW_SENT)


def make_execute(statement):
    return b"\x17" + statement + b"\1\1\0\0\0"


def make_fetch(statement, row_count):
    return b"\x1c" + statement + struct.pack("<I", row_count)


def open_cursor(client, statement):
    client.send_command(make_execute(statement))
    (header, *columns), flags = read_until_end(client)
    assert (header[0], flags) == (len(columns), CURSOR_EXISTS)


def fetch_ids(client, statement, row_count):
    """The first column is an INT."""
    client.send_command(make_fetch(statement, row_count))
    rows, flags = read_until_end(client)
    return [struct.unpack_from("<i", row, 2)[0] for row in rows], flags


@pytest.fixture(params=[0, DEPRECATE_EOF], ids=["eof", "ok"])
def client(request, tenant):
    tenant.execute("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT t VALUES (1), (2), (3), (4)")
    with RawClient(tenant.port, request.param) as raw_client:
        raw_client.log_in(tenant.user, tenant.password, tenant.database)
        yield raw_client


def test_cursors_outlast_other_commands_and_moves(tenant, client):
    first = client.prepare("SELECT id FROM t ORDER BY id")
    second = client.prepare("SELECT id FROM t ORDER BY id DESC")
    open_cursor(client, first)
    assert fetch_ids(client, first, 2) == ([1, 2], CURSOR_EXISTS)
    tenant.move()
    open_cursor(client, second)
    assert client.run_command(b"\3DELETE FROM t")[:2] == b"\0\4"
    tenant.move()
    assert fetch_ids(client, first, 2) == ([3, 4], CURSOR_EXISTS)
    assert fetch_ids(client, first, 2) == ([], LAST_ROW_SENT)
    assert get_error_code(client.run_command(make_fetch(first, 1))) == NO_OPEN_CURSOR
    assert fetch_ids(client, second, 5) == ([4, 3, 2, 1], LAST_ROW_SENT)
    open_cursor(client, first)
    assert fetch_ids(client, first, 1) == ([], LAST_ROW_SENT)


def test_execution_and_reset_close_the_cursor(client):
    statement = client.prepare("SELECT id FROM t ORDER BY id")
    assert get_error_code(client.run_command(make_fetch(statement, 1))) == NO_OPEN_CURSOR
    for _ in range(2):
        open_cursor(client, statement)
        assert fetch_ids(client, statement, 1) == ([1], CURSOR_EXISTS)
    client.run_command(b"\x1a" + statement)
    assert get_error_code(client.run_command(make_fetch(statement, 1))) == NO_OPEN_CURSOR


def test_statement_without_a_result_opens_no_cursor(client):
    insert = client.prepare("INSERT t VALUES (5)")
    assert client.run_command(make_execute(insert))[:2] == b"\0\1"
    assert get_error_code(client.run_command(make_execute(insert))) == 1062
    failing = client.prepare(
        "SELECT REPEAT('x', 100000), (SELECT u.id FROM t u WHERE u.id < t.id) FROM t")
    client.send_command(make_execute(failing))
    # MariaDB sends the columns first.
    assert next(filter(None, map(get_error_code, iter(client.read_packet, None)))) == 1242
    for statement in insert, failing:
        assert get_error_code(client.run_command(make_fetch(statement, 1))) == NO_OPEN_CURSOR


def count_cursor_files(process_id):
    paths = Path(f"/proc/{process_id}/fd").iterdir()
    return sum("tenantdb-cursor" in os.path.realpath(path) for path in paths)


@pytest.mark.parametrize("member_name", ["g0", "s0"])
def test_large_cursor_is_kept_in_a_file(make_cluster, member_name):
    cluster = make_cluster(server_count=1, gateway_count=1)
    account, member = cluster.create_account(), cluster.get_member(member_name)
    with RawClient(member.sql_port) as client:
        client.log_in(account.name, account.password)
        # Row 500 needs two frames.
        query = (
            "WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 1000)"
            " SELECT id, REPEAT(MD5(id), IF(id = 500, 550000, id)) FROM n")
        statement = client.prepare(query)
        expected_rows = client.read_rows(b"\x17" + statement + b"\0\1\0\0\0")
        open_cursor(client, statement)
        assert count_cursor_files(member.pid) == 1
        if member_name == "g0":
            cluster.servers[0].kill()
        rows, flags = [], CURSOR_EXISTS
        while flags == CURSOR_EXISTS:
            client.send_command(make_fetch(statement, 333))
            batch, flags = read_until_end(client)
            rows += batch
        assert len(rows) == 1000 and rows == expected_rows
        assert count_cursor_files(member.pid) == 0
