"""Clients with unusual addresses, capabilities, character sets and modes."""

import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from harness import query_rows, query_value, wait_until
from harness.sql import get_error_number, open_connection
from harness.tenant import Tenant

PROXY_SIGNATURE = b"\r\n\r\n\0\r\nQUIT\n"
PROXY_HEADERS = {
    b"": "127.0.0.1",
    b"PROXY UNKNOWN\r\n": "127.0.0.1",
    b"PROXY TCP4 192.0.2.9 127.0.0.1 40000 3306\r\n": "192.0.2.9",
    b"PROXY TCP6 2001:db8::9 ::1 40000 3306\r\n": "2001:db8::9",
    PROXY_SIGNATURE + b"\x21\x11\0\x0f\xc0\0\2\x08\x7f\0\0\1\x9c\x40\x0c\xea\4\0\0": "192.0.2.8",
    b"PROXY TCP4 nonsense\r\n": None,
}


def get_proxied_host(account, header):
    """Returns the host of USER(), or None if the login fails."""
    connection = pymysql.connect(user=account.name, password=account.password, defer_connect=True)
    with socket.create_connection(("127.0.0.1", account.cluster.servers[0].sql_port)) as client:
        client.sendall(header)
        try:
            connection.connect(client)
        except pymysql.Error:
            return None
        return query_value(connection, "SELECT USER()").partition("@")[2]


def test_proxy_header_names_the_client_only_from_listed_networks(make_cluster, account):
    cluster = make_cluster(
        server_count=1, settings={"sql.proxy_protocol_networks": ["127.0.0.0/8"]})
    proxied = cluster.create_account()
    assert {header: get_proxied_host(proxied, header) for header in PROXY_HEADERS} == PROXY_HEADERS
    assert [header for header in PROXY_HEADERS if get_proxied_host(account, header)] == [b""]


def test_compressed_connection_survives_a_move(account):
    tenant = Tenant.create_in_account(account)
    long_text = random.Random(1).randbytes(9 << 20).hex()
    command = [*tenant.make_command("mariadb"), "--compress", "--max-allowed-packet=64M", "-nN"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as client:
        for text in ["short", long_text, "a" * 100_000]:
            print(f"SELECT '{text}';", file=client.stdin, flush=True)
            is_echoed = client.stdout.readline() == text + "\n"
            assert is_echoed
            tenant.move()


def test_dual_stack_listener_matches_ipv4_hosts(make_cluster):
    cluster = make_cluster(start=False, server_count=1)
    port = cluster.servers[0].sql_port
    cluster.servers[0].configure({"sql.listen": f"[::ffff:127.0.0.1]:{port}"})
    cluster.start()
    cluster.create_account().execute("CREATE USER web@'127.0.0.%', web@'%'")
    with open_connection(port, "web", "") as connection:
        assert query_value(connection, "SELECT CURRENT_USER()") == "web@127.0.0.%"


@pytest.mark.parametrize("charset, sql_mode, expression, expected_text", [
    ("utf8mb4", "NO_BACKSLASH_ESCAPES", "'\\'", ""),
    ("sjis", "", "'表'", ""),
    ("latin1", "", "1 AS größe", " ? AS gr??e, ?"),
])
def test_account_sessions_prints_valid_json_without_literals(
    account, charset, sql_mode, expression, expected_text
):
    def find_statement():
        sessions = account.cluster.run_json("account", "sessions", account.name)["sessions"]
        return sessions[0]["statement"]

    with account.connect(charset=charset) as connection, ThreadPoolExecutor() as pool:
        query_rows(connection, f"SET sql_mode = '{sql_mode}'")
        pool.submit(get_error_number, connection, f"SELECT SLEEP(60), {expression}, 'hunter2'")
        try:
            assert wait_until(find_statement) == "SELECT SLEEP(?)," + expected_text
        finally:
            account.execute(f"KILL QUERY {connection.thread_id()}")
