"""Clients with unusual addresses, capabilities, character sets and modes."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_rows, query_value, wait_until
from harness.raw_client import RawClient, get_error_code
from harness.sql import get_error_number, open_connection

COMPRESS = 1 << 5


def test_login_that_requests_compression_gets_an_error_that_names_it(account):
    with RawClient(account.cluster.servers[0].sql_port, COMPRESS) as client:
        reply = client.log_in(account.name, account.password)
    assert get_error_code(reply) == 1235 and b"compression" in reply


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
