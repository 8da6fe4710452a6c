"""The copy of a crashed owner that returns after `account recover`."""

import shutil
import time

from harness import wait_until
from harness.archive import hide_archive
from harness.directory_loss import Ledger, wait_until_healthy


def test_copy_with_one_further_commit_is_set_aside(make_cluster):
    cluster = make_cluster(settings={"replication.rebuild_delay": "4s"})
    ledger, owner = Ledger(cluster, "s0"), cluster.servers[0]
    wait_until_healthy(cluster)
    standby = cluster.get_server(ledger.account.get_status()["standby"])
    time.sleep(6)
    standby.pause()
    image = shutil.copytree(standby.data_directory, standby.directory / "image")
    standby.resume()
    time.sleep(1)
    wait_until_healthy(cluster)
    assert ledger.try_insert("s0")
    time.sleep(1)
    standby.pause()
    owner.kill()
    standby.kill()
    shutil.rmtree(standby.data_directory)
    image.rename(standby.data_directory)
    standby.start()
    with hide_archive(cluster):
        cluster.run(
            "account", "recover", ledger.name, "--server", standby.name, "--accept-data-loss")
    owner.start()
    wait_until(lambda: cluster.run_json("status")["unexplained_copies"], "the copy is set aside")
