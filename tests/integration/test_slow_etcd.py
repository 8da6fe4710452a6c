"""A client waits for few round trips to an etcd that is slow but available."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pymysql

from harness import NO_ARCHIVE, query_rows
from harness.delay_relay import DelayRelay
from harness.shop import wait_for_standby

LOGIN_COUNT = 150
# replication.standby_timeout and three round trips of 400 ms, with a margin.
MAX_STALL_SECONDS = 1.6
# A request to etcd must not time out on a loaded machine.
SETTINGS = NO_ARCHIVE | {"replication.directory_timeout": "5s"}


@contextmanager
def delay_etcd_requests(server, round_trip_ms):
    """Restarts `server` with a relay between it and etcd."""
    (endpoint,) = server.get_setting("directory.endpoints")
    port = int(endpoint.rpartition(":")[2])
    with closing(DelayRelay(round_trip_ms, [port])) as relay:
        server.terminate()
        server.configure({"directory.endpoints": [f"127.0.0.1:{relay.ports[port]}"]})
        server.start()
        yield


def get_login_error(account):
    """Logs in at s1, and returns the error number or None."""
    try:
        account.connect(server="s1").close()
    except pymysql.OperationalError as error:
        return error.args[0]
    return None


def test_concurrent_first_logins_succeed(make_cluster):
    """At 8 logins in two round trips, the last would exceed the lookup's timeout of 5 s."""
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    with ThreadPoolExecutor(4) as executor:
        accounts = list(executor.map(
            lambda index: cluster.create_account(f"site{index}", "s0"), range(LOGIN_COUNT)))
    with delay_etcd_requests(cluster.servers[1], 200), ThreadPoolExecutor(LOGIN_COUNT) as executor:
        assert set(executor.map(get_login_error, accounts)) == {None}


def test_login_reaches_an_owner_with_an_unknown_address(make_cluster):
    cluster = make_cluster(
        server_count=2, copies=1, settings=SETTINGS | {"sql.routing_timeout": "5s"})
    account = cluster.create_account(server="s0")
    with delay_etcd_requests(cluster.servers[1], 400):
        assert get_login_error(account) is None


def test_removal_of_a_standby_takes_few_round_trips(make_cluster):
    """The stall is a multiple of the round trip, so load on the machine cannot hide it."""
    cluster = make_cluster(server_count=3, settings=SETTINGS)
    with delay_etcd_requests(cluster.servers[0], 400):
        account = cluster.create_account(server="s0")
        wait_for_standby(account)
        with account.connect(server="s0") as connection:
            query_rows(connection, "CREATE DATABASE d")
            standby = cluster.get_server(account.get_status()["standby"])
            standby.pause()
            start_time = time.monotonic()
            query_rows(connection, "CREATE TABLE d.t (id INT)")
            stall_seconds = time.monotonic() - start_time
        assert stall_seconds < MAX_STALL_SECONDS
