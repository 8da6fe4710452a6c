"""A standby that keeps pausing, on real processes."""

import threading
import time

import pytest

from harness import wait_until
from harness.background import run_in_background


# The first is too short for a timeout, and the second exceeds `replication.standby_timeout`.
@pytest.mark.parametrize("pause_seconds, run_seconds", [(0.12, 0.15), (0.7, 1.3)])
def test_standby_that_keeps_pausing_is_replaced(make_cluster, pause_seconds, run_seconds):
    cluster = make_cluster(server_count=3)
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    standby = cluster.get_server(account.get_status()["standby"])
    replacement = "s2" if standby.name == "s1" else "s1"
    time.sleep(1.5)  # The owner measures the standby's normal round trip.

    def pause_repeatedly(stop_event: threading.Event) -> None:
        while not stop_event.wait(run_seconds):
            standby.pause()
            time.sleep(pause_seconds)
            standby.resume()

    def is_replaced_after_write() -> bool:
        account.execute("INSERT INTO shop.orders SELECT COUNT(*) + 2 FROM shop.orders")
        return account.get_status()["standby"] == replacement

    with run_in_background(pause_repeatedly):
        wait_until(lambda: f"avoiding a peer: server={standby.name}"
                   in cluster.servers[0].read_log())
        wait_until(is_replaced_after_write)
        account.execute("INSERT INTO shop.orders VALUES (1)")
    account.verify()
