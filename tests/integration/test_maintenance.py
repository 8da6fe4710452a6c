"""`cordon`, `uncordon`, a drain of several servers, and a server that returns late."""

import time
from pathlib import Path

import pytest

from harness import Cluster, CommandError, wait_until
from harness.writers import create_counter_account, keep_counting

REBUILD_DELAY_SECONDS = 0.5
SETTINGS = {"replication.rebuild_delay": f"{REBUILD_DELAY_SECONDS}s"}


def get_copies(cluster: Cluster) -> dict[str, list[str]]:
    """The owner comes first."""
    return {row["name"]: row["copies"] for row in cluster.run_json("account", "list")["accounts"]}


def list_copy_directories(cluster: Cluster, server: str) -> set[Path]:
    """A copy that is made anew has another name."""
    return set((cluster.get_server(server).data_directory / "accounts").iterdir())


def wait_until_healthy(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run("status", "--check"), ignored=(CommandError,))


def test_cordoned_server_restarts_without_copies_and_gets_its_accounts_back(make_cluster):
    cluster = make_cluster(server_count=3, gateway_count=1, settings=SETTINGS)
    accounts = [create_counter_account(cluster, server) for server in ("s0", "s0", "s1", "s2")]
    expected_copies = get_copies(cluster)
    expected_directories = list_copy_directories(cluster, "s0")
    with keep_counting(accounts):
        cluster.run("cordon", "s0")
        assert all(copies[0] != "s0" for copies in get_copies(cluster).values())
        assert cluster.run_json("status")["servers"][0]["state"] == "cordoned"
        with pytest.raises(CommandError, match="cordoned"):
            accounts[0].move_to("s0")
        with pytest.raises(CommandError, match="cordoned"):
            cluster.create_account(server="s0")
        cluster.servers[0].terminate()

        def list_waiting_accounts():
            return [row for row in cluster.run_json("status")["degraded_accounts"]
                    if row["name"] == accounts[0].name and row.get("witness")]

        wait_until(list_waiting_accounts, "a witness protects the commits")
        time.sleep(6 * REBUILD_DELAY_SECONDS)
        assert get_copies(cluster)[accounts[0].name] == expected_copies[accounts[0].name][1:]
        cluster.servers[0].start()
        assert cluster.run_json("status")["servers"][0]["state"] == "cordoned"
        [result] = cluster.run_json("uncordon", "s0")["servers"]
    assert (result["returned_count"], result["replaced_count"]) == (2, 0)
    assert get_copies(cluster) == expected_copies
    assert expected_directories <= list_copy_directories(cluster, "s0")
    cluster.run("status", "--check")
    accounts[0].verify()


def test_copies_of_a_stopped_server_are_replaced_when_its_cordon_ends(make_cluster):
    cluster = make_cluster(server_count=3, settings=SETTINGS)
    account = create_counter_account(cluster, "s0")
    cluster.run("cordon", "s0")
    cluster.run("cordon", "s0", "--for", "3s", check=False)
    cluster.servers[0].kill()
    wait_until(lambda: sorted(get_copies(cluster)[account.name]) == ["s1", "s2"])


def test_cordon_refuses_to_leave_an_account_without_a_serving_copy(make_cluster):
    cluster = make_cluster(server_count=3)
    account = create_counter_account(cluster, "s0")
    standby = get_copies(cluster)[account.name][1]
    with pytest.raises(CommandError, match=f"account={account.name} has no complete copy"):
        cluster.run("cordon", "s0", standby)
    cluster.run("cordon", "s0")
    with pytest.raises(CommandError, match="has no complete copy"):
        cluster.run("cordon", standby)
    for arguments, message in [(["s9"], "s9"), (["s0", "--for", "0"], "duration_ms=0"),
                               (["s0", "s0"], "named twice")]:
        with pytest.raises(CommandError, match=message):
            cluster.run("cordon", *arguments)
    cluster.run("uncordon", "s0")
    assert account.get_owner() == "s0"


def test_servers_that_are_drained_together_receive_nothing_from_each_other(make_cluster):
    cluster = make_cluster(server_count=4, gateway_count=1)
    cluster.run("drain", "s2", "s3")
    accounts = [create_counter_account(cluster, server) for server in ("s0", "s1", "s0", "s1")]
    cluster.run("drain", "s2", "s3", "--cancel")
    with keep_counting(accounts):
        assert cluster.run_json("drain", "s0", "s1")["state"] == "drained"
    assert all(sorted(copies) == ["s2", "s3"] for copies in get_copies(cluster).values())
    for server in cluster.servers[:2]:
        assert server.read_metrics()["tenantdb_moves_completed_total"] == 2
    with pytest.raises(CommandError, match="no other server"):
        cluster.run("drain", "s2", "s3")


def test_server_that_returns_after_its_replacement_reuses_its_copies(make_cluster):
    cluster = make_cluster(server_count=3, gateway_count=1, settings=SETTINGS)
    account = create_counter_account(cluster, "s0")
    expected_directories = list_copy_directories(cluster, "s0")
    with keep_counting([account]):
        cluster.servers[0].kill()
        wait_until(lambda: sorted(get_copies(cluster)[account.name]) == ["s1", "s2"])
        cluster.servers[0].start()
        wait_until(lambda: "s0" in get_copies(cluster)[account.name], "s0 is the standby")
        account.move_to("s0")
    assert list_copy_directories(cluster, "s0") == expected_directories
    wait_until_healthy(cluster)
    account.verify()
