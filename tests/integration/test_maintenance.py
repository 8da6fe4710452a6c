"""A server that returns late."""

from pathlib import Path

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
