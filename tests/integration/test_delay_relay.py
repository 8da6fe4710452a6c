"""The benchmarks' delay relay, and a move through it."""

import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from harness import Cluster, query_rows
from harness.delay_relay import DelayRelay, delay_cluster_traffic


def test_the_relay_forwards_more_than_its_queue_and_then_the_end_of_the_stream() -> None:
    payload = random.randbytes(1_000_003) * 100
    with closing(DelayRelay(30, [])) as relay, ExitStack() as stack:
        client, server = relay.open_socket_pair(stack)
        reader = stack.enter_context(server.makefile("rb"))
        received = stack.enter_context(ThreadPoolExecutor(1)).submit(reader.read)
        client.sendall(payload)
        client.shutdown(socket.SHUT_WR)
        is_equal = received.result() == payload
        assert is_equal
        assert relay.measure_round_trip_ms(3) >= 30


def test_a_move_crosses_the_delayed_links(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, server_count=2, copies=1)
    with closing(delay_cluster_traffic(cluster, 30)), closing(cluster):
        cluster.start()
        account = cluster.create_account(server="s0")
        account.execute(
            "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
            "INSERT INTO d.t VALUES (7)",
        )
        with account.connect() as connection:
            start_time = time.monotonic()
            query_rows(connection, f"CREATE USER {account.name}_web IDENTIFIED BY 'secret'")
            # Claiming the name takes a round trip to etcd, and none to another server.
            assert time.monotonic() - start_time >= 0.03
        # The pause is half of a round trip over both servers' links.
        assert account.move_to("s1")["write_pause_ms"] >= 15
        assert list(account.execute("SELECT id FROM d.t")) == [(7,)]
