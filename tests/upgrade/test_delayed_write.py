"""An owner starts from an image that lacks the commits from during a delayed write of its record.

$OLD_TENANTDB is the program of c7f2cd31 (0.4.0).
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pymysql
import pytest

from faults.test_recovery_from_archive import read_placement
from harness import query_rows, wait_until
from harness.disk_image import restore_image, take_image
from harness.statement_proxy import StatementProxy
from upgrade.test_rolling_upgrade import OLD_BUILD_DIRECTORY

pytestmark = pytest.mark.skipif("OLD_TENANTDB" not in os.environ, reason="OLD_TENANTDB is not set")
MIN_WRITE_BYTES = 300  # The connection is encrypted, and reads are smaller.


@pytest.mark.parametrize("old_member", [None, "standby", "witness"])
def test_image_from_a_delayed_write_loses_no_commit(make_cluster, monkeypatch, old_member):
    cluster = make_cluster(start=False, settings={
        "archive.url": "", "storage.wal_segment_size": "1MiB", "sql.routing_timeout": "2s",
        "replication.rebuild_delay": "10min", "replication.restore_delay": "10min"})
    owner = cluster.servers[0]
    etcd_port = int(owner.get_setting("directory.endpoints")[0].rpartition(":")[2])
    with closing(StatementProxy(etcd_port)) as proxy:
        owner.configure({"directory.endpoints": [f"127.0.0.1:{proxy.port}"]})
        cluster.start()
        account = cluster.create_account("shop", server="s0")
        account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
        standby = cluster.get_server(wait_until(lambda: read_placement(cluster).get("standby")))
        witness, = set(cluster.servers) - {owner, standby}
        if old_member:
            with monkeypatch.context() as patch:
                patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
                {"standby": standby, "witness": witness}[old_member].restart()
            time.sleep(3)
            wait_until(lambda: read_placement(cluster).get("standby") == standby.name)
        connection = account.connect("d", "s0", read_timeout=5)
        is_sent, is_released = threading.Event(), threading.Event()

        def delay_record_write(request):
            if len(request) >= MIN_WRITE_BYTES and not is_sent.is_set():
                is_sent.set()
                is_released.wait(10)

        proxy.observe_request = delay_record_write
        standby.pause()
        with ThreadPoolExecutor() as pool:
            insert = pool.submit(query_rows, connection, "INSERT INTO t VALUES (1)")
            assert is_sent.wait(10)
            standby.resume()
            insert.result()
        image = take_image(owner)
        query_rows(connection, "INSERT INTO t VALUES (2)")
        standby.pause()  # Otherwise it may take over before the write.
        owner.kill()
        is_released.set()
        try:
            wait_until(lambda: read_placement(cluster).get("witness"), timeout=5)
        except TimeoutError:
            pytest.skip("the proxy has delayed another request than the record's write")
        standby.resume()
        restore_image(owner, image)
        owner.start()
        if old_member == "standby":
            # It does not serve its log, so the owner waits until it is upgraded.
            with pytest.raises(pymysql.OperationalError, match="1053"):
                account.execute("SELECT id FROM d.t")
            standby.restart()
        wait_until(lambda: account.execute("SELECT 1"), ignored=(pymysql.OperationalError,))
        assert account.execute("SELECT id FROM d.t ORDER BY id") == [(1,), (2,)]
