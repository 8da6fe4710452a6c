"""A server that returns after its copies have been replaced."""

from harness import wait_until
from harness.writers import create_counter_account


def test_returning_server_deletes_its_copy_and_displaces_no_standby(make_cluster):
    cluster = make_cluster(server_count=3, settings={"replication.rebuild_delay": "500ms"})
    account = create_counter_account(cluster, "s0")
    server = cluster.servers[0]
    (retired_directory,) = (server.data_directory / "accounts").iterdir()
    server.kill()
    wait_until(lambda: sorted(account.get_status()["copies"]) == ["s1", "s2"])
    server.start()
    wait_until(lambda: not retired_directory.exists(), "s0 has deleted its retired copy")
    assert sorted(account.get_status()["copies"]) == ["s1", "s2"]
    account.verify()
