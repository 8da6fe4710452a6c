"""The write limit of a move that has caught up over a slow link."""

import random
import time
from contextlib import closing

import pytest

from harness import query_rows, wait_until
from harness.background import run_in_background
from harness.delay_relay import DelayRelay


@pytest.mark.parametrize("round_trip_ms", [150, 350])
def test_waiting_move_does_not_stall_the_writers_of_one_row(make_cluster, round_trip_ms):
    cluster = make_cluster(server_count=2, copies=1, start=False)
    port = cluster.servers[1].get_port("rpc.listen")
    latencies = []

    def update_row(stop_event):
        with account.connect("d", "s0") as connection:
            while not stop_event.wait(random.uniform(0, 0.8)):
                start_time = time.monotonic()
                query_rows(connection, "UPDATE t SET v = v + 1 WHERE id = 1")
                latencies.append(time.monotonic() - start_time)

    with closing(DelayRelay(round_trip_ms, [port])) as relay:
        cluster.servers[1].configure({"rpc.advertise": f"127.0.0.1:{relay.ports[port]}"})
        cluster.start()
        account = cluster.create_account(server="s0")
        account.execute(
            "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, v INT, padding TEXT)",
            "INSERT INTO d.t VALUES (1, 0, SPACE(1000))")
        with run_in_background(*[update_row] * 40):
            cluster.spawn("move", account.name, "--to", "s1")
            # After a snapshot, the first of these states lasts for only one round trip.
            wait_until(lambda: any(move["state"] in ("catching_up", "switching")
                                   for move in cluster.run_json("moves", "list")["moves"]))
            cluster.etcd_members[0].pause()
            time.sleep(28)
            cluster.etcd_members[0].resume()
    assert max(latencies) <= 2
