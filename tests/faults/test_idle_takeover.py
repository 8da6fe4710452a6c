"""The takeover of an idle account is delayed only while no client waits for it."""

import time

from harness import NO_ARCHIVE, query_rows
from harness.shop import wait_for_standby

IDLE_SECONDS = 67  # A server regards an account as idle after 65 s.
IDLE_DELAY_SECONDS = 3  # What an idle account's takeover waits in addition.


def test_open_connection_ends_the_delay_of_an_idle_account(make_cluster):
    cluster = make_cluster(server_count=3, gateway_count=1, settings=NO_ARCHIVE)
    connections = []
    for uses_gateway in (True, False):
        account = cluster.create_account(server="s0")
        wait_for_standby(account)
        server = "g0" if uses_gateway else account.get_status()["standby"]
        connections.append(account.connect(server=server))
        query_rows(connections[-1], "CREATE DATABASE d")
    time.sleep(IDLE_SECONDS)
    cluster.servers[0].pause()
    start_time = time.monotonic()
    for connection in connections:
        with connection:
            query_rows(connection, "CREATE TABLE d.t (id INT)")
    assert time.monotonic() - start_time < IDLE_DELAY_SECONDS
