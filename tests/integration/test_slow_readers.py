"""Clients that read a large result slowly."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness.raw_client import RawClient

RESULT_BYTES = 40_000_000  # Far more than the socket buffers hold.
QUERY = f"SELECT REPEAT('x', {RESULT_BYTES})"


def read_result(account, port, statements, pause_seconds=0, read_seconds=0):
    """Returns whether the whole result of the last statement arrives."""
    with RawClient(port) as client:
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        client.log_in(account.name, account.password)
        for statement in statements[:-1]:
            client.run_command(b"\3" + statement.encode())
        client.send_command(b"\3" + statements[-1].encode())
        byte_count = len(client.socket.recv(1))
        time.sleep(pause_seconds)
        while byte_count < RESULT_BYTES and (chunk := client.socket.recv(1 << 18)):
            byte_count += len(chunk)
            time.sleep(read_seconds * len(chunk) / RESULT_BYTES)
        return byte_count >= RESULT_BYTES


def test_write_timeout_limits_pauses_and_a_session_can_extend_it(make_cluster):
    cluster = make_cluster(
        server_count=1, gateway_count=1,
        settings={"sql.write_timeout": "3s", "sql.max_write_timeout": "12s"})
    cases = {
        "steady reader": ([QUERY], 0, 6, True),
        "default": ([QUERY], 7, 0, False),
        "session": (["SET net_write_timeout = 600", QUERY], 7, 0, True),
        "statement": ([f"SET STATEMENT net_write_timeout = 600 FOR {QUERY}"], 7, 0, True),
        "restored": (["SET STATEMENT net_write_timeout = 600 FOR DO 1", QUERY], 7, 0, False),
        "maximum": (["SET net_write_timeout = 600", QUERY], 16, 0, False),
    }
    with ThreadPoolExecutor(2 * len(cases)) as executor:
        results = {
            (name, member.name): executor.submit(
                read_result, cluster.create_account(), member.get_port("sql.listen"), *case[:-1])
            for name, case in cases.items() for member in [*cluster.servers, *cluster.gateways]
        }
    assert {key: result.result() for key, result in results.items()} == {
        key: cases[key[0]][-1] for key in results}
