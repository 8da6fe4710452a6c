"""drain, remove-server, rebalance, top, rolling restarts and account limits."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event
from typing import Callable, Iterator

import pymysql
import pytest

from harness import Account, Cluster, query_rows, query_value, wait_until

MakeCluster = Callable[..., Cluster]


def create_counter(account: Account) -> Account:
    account.execute(
        "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT, padding LONGBLOB)",
        "INSERT INTO d.t VALUES (0, 0, NULL)",
    )
    return account


def create_accounts(cluster: Cluster, count: int, server: str) -> list[Account]:
    return [create_counter(cluster.create_account(server=server)) for _ in range(count)]


@contextmanager
def count_without_errors(accounts: list[Account], server: str) -> Iterator[None]:
    """Increments each account's counter on one connection, and checks the total at the end."""
    stopped = Event()

    def increment_counter(account: Account) -> None:
        with account.connect("d", server) as connection:
            count = 0
            while not stopped.wait(0.005):
                query_rows(connection, "UPDATE t SET n = n + 1")
                count += 1
            assert query_value(connection, "SELECT n FROM t") == count

    with ThreadPoolExecutor(len(accounts)) as executor:
        results = executor.map(increment_counter, accounts)
        try:
            yield
        finally:
            stopped.set()
        list(results)


def wait_until_protected(cluster: Cluster) -> None:
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"], "two copies")


def count_owners(cluster: Cluster) -> dict[str, int]:
    return collections.Counter(
        account["server"] for account in cluster.run_json("account", "list")["accounts"]
    )


def test_drained_server_is_replaced_by_a_gateway(make_cluster: MakeCluster) -> None:
    cluster = make_cluster()
    accounts = create_accounts(cluster, 4, "s0") + create_accounts(cluster, 4, "s1")
    with count_without_errors(accounts, "s0"):
        assert cluster.run_json("drain", "s0")["state"] == "drained"
    assert cluster.run_json("account", "list", "--server", "s0")["accounts"] == []
    assert cluster.run_json("status")["servers"][0]["state"] == "draining"
    assert cluster.run("move", accounts[0].name, "--to", "s0", check=False).returncode == 1
    wait_until_protected(cluster)

    cluster.servers[0].terminate()
    gateway = cluster.spawn("gateway", "--config", cluster.servers[0].configuration_path)
    assert any("ready" in line for line in gateway.stderr)
    cluster.run("remove-server", "s0")
    assert any("removed a server: server=s0 forced=false" in server.read_log()
               for server in cluster.servers[1:])
    assert [server["name"] for server in cluster.run_json("status")["servers"]] == ["s1", "s2"]
    with accounts[0].connect("d", "s0") as connection:
        assert query_value(connection, "SELECT COUNT(*) FROM t") == 1
    assert cluster.run("moves", "list").stderr == ""


def test_drain_outlives_its_command_and_its_server(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2, copies=1, start=False)
    cluster.servers[0].configure({"moves.transfer_rate": "1KiB"})
    cluster.start()
    accounts = create_accounts(cluster, 3, "s0")
    accounts[0].execute("UPDATE d.t SET padding = REPEAT(RAND(), 200000)")
    command = cluster.spawn("drain", "s0")
    wait_until(lambda: cluster.run_json("moves", "list")["moves"])
    command.kill()
    cluster.servers[0].configure({"moves.transfer_rate": 0})
    cluster.servers[0].restart()
    wait_until(lambda: count_owners(cluster) == {"s1": 3})
    cluster.run("drain", "s0")
    assert "no other server" in cluster.run("drain", "s1", check=False).stderr
    cluster.run("drain", "s0", "--cancel")
    accounts[0].move_to("s0")


def test_server_with_accounts_is_not_removed(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1)
    account = cluster.create_account()
    cluster.servers[0].kill()
    assert account.name in cluster.run("remove-server", "s0", check=False).stderr


def test_rebalance_fills_an_added_server(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2)
    accounts = create_accounts(cluster, 9, "s0")
    cluster.add_server()
    assert len(cluster.run_json("rebalance", "--dry-run")["moves"]) == 6
    assert count_owners(cluster) == {"s0": 9}
    with count_without_errors(accounts[:1], "s1"):
        moves = cluster.run_json("rebalance")["moves"]
    assert {move["state"] for move in moves} == {"completed"}
    assert set(count_owners(cluster)) == {"s0", "s1", "s2"}


def test_rebalance_spreads_standbys(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2)
    accounts = create_accounts(cluster, 6, "s0") + create_accounts(cluster, 6, "s1")
    cluster.add_server()
    wait_until(lambda: cluster.run_json("rebalance", "--dry-run")["standby_moves"], "s2 is a peer")
    with count_without_errors(accounts, "s1"):
        moves = cluster.run_json("rebalance")["standby_moves"]
    assert {move["state"] for move in moves} == {"completed"}
    standbys = [row["standby"] for row in cluster.run_json("account", "list")["accounts"]]
    assert all(3 <= standbys.count(server.name) <= 5 for server in cluster.servers)


def test_top_puts_the_busy_account_first(cluster: Cluster, account: Account) -> None:
    with count_without_errors([create_counter(account)], "s0"):
        wait_until(lambda: [
            row["account"] for row in cluster.run_json("top", "--limit", 1)["accounts"]
            if row["commits_per_second"] > 0
        ] == [account.name])


def test_rolling_restart_causes_no_client_error(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(gateway_count=1)
    accounts = [create_accounts(cluster, 1, server.name)[0] for server in cluster.servers * 2]
    with count_without_errors(accounts, "g0"):
        for server in cluster.servers:
            wait_until_protected(cluster)
            server.terminate()
            assert server.name not in count_owners(cluster)
            server.start()
    for account in accounts:
        assert account.verify()["match"]


def test_limits_move_with_the_account(cluster: Cluster, account: Account) -> None:
    create_counter(account)
    limits = cluster.run_json(
        "account", "limits", account.name, "--storage", "1MiB", "--statement-time", "5s",
        "--connections", 2,
    )
    assert (limits["storage_bytes"], limits["statement_time_ms"]) == (1 << 20, 5000)
    account.move_to("s1")
    assert cluster.run_json("account", "limits", account.name) == limits
    with account.connect("d") as connection, account.connect("d", "s2"):
        with pytest.raises(pymysql.OperationalError, match="connections"):
            account.connect()
        with pytest.raises(pymysql.Error, match="quota"):
            query_rows(connection, "UPDATE t SET padding = REPEAT('x', 2000000)")
        cluster.run("account", "limits", account.name, "--storage", "default")
        query_rows(connection, "UPDATE t SET padding = REPEAT('x', 2000000)")
        cluster.run("account", "limits", account.name, "--statement-time", "50ms")
        with pytest.raises(pymysql.Error, match="max_statement_time"):
            query_rows(connection, "SELECT SLEEP(60) FROM t")


def test_commit_rate_limit_delays_commits(cluster: Cluster, account: Account) -> None:
    create_counter(account)
    cluster.run("account", "limits", account.name, "--commit-rate", 20)
    start_time = time.monotonic()
    account.execute(*["UPDATE d.t SET n = n + 1"] * 40)
    assert time.monotonic() - start_time >= 0.95  # A burst of 20, and 20 more at the limit.
