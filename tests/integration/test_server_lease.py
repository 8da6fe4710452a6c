"""The lease of accounts with one copy, during outages of etcd."""

import shutil
import time

from harness import NO_ARCHIVE, query_rows, wait_until
from harness.archive import create_shop
from harness.directory_loss import lose_etcd_data


def assert_commits_without_etcd(cluster, account):
    """The outage lasts until the server has asked its peers for a renewal."""
    etcd = cluster.etcd_members[0]
    with account.connect("shop", read_timeout=10) as connection:
        etcd.kill()
        for _ in range(25):
            query_rows(connection, "REPLACE INTO t VALUES (1, UUID())")
            time.sleep(0.2)
    etcd.start()


def test_server_that_registered_in_an_empty_directory_keeps_its_lease(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=NO_ARCHIVE)
    server, peer = cluster.servers
    server.restart()  # This raises its incarnation, and makes it read its peers.
    account = create_shop(cluster, "acme", "s0")
    time.sleep(3)
    assert_commits_without_etcd(cluster, account)
    wait_until(lambda: cluster.run("move", "acme", "--to", "s1", check=False).returncode == 0)
    wait_until(
        lambda: cluster.run_json("account", "show", "acme", "--placement")["copies"] == ["s1"])

    server.kill()
    shutil.rmtree(server.data_directory)
    peer.pause()  # s0 must register before s1 marks the directory.
    lose_etcd_data(cluster)
    server.start()
    peer.resume()
    time.sleep(3)
    cluster.run("directory", "rebuild", "--servers", 2)
    wait_until(lambda: cluster.run("drain", "s0", "--cancel", check=False).returncode == 0)
    account.move_to("s0")
    time.sleep(3)
    assert_commits_without_etcd(cluster, account)
