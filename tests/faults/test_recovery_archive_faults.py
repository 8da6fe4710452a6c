"""`account recover` with an archive that fails requests or lacks an object."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from faults.partitions import enable_private_loopback, run_nft
from faults.test_recovery_from_archive import erase_server, read_ids, read_placement
from faults.test_recovery_sources import (ALL_IDS, LOCAL_IDS, SETTINGS, Scenario, call_server,
                                          erase_history_without_standby)
from harness import query_rows, wait_until
from harness.archive import hide_archive
from harness.s3_proxy import FailingProxy, ProxyHandler
from harness.s3_server import S3Server

LOCAL_ROW_COUNT = 4
ROW_COUNT = 8
DROP_LARGE_PACKETS = """table inet large_packets {
    chain input { type filter hook input priority 0; meta length > 20000 drop; }
}"""


class ReadFaultHandler(ProxyHandler):
    def do_GET(self):
        status = self.server.choose_status(self.path)
        self.send_error(status) if status else self.forward_request()


@pytest.fixture
def proxy(tmp_path, monkeypatch):
    with closing(S3Server(tmp_path / "s3")) as server, \
            closing(FailingProxy(server.port, failure_rate=0, seed=0)) as new_proxy:
        new_proxy.RequestHandlerClass = ReadFaultHandler
        new_proxy.choose_status = lambda path: None
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{new_proxy.server_port}")
        yield new_proxy


def lose_owner(make_cluster, has_witness):
    """Returns the scenario and the restarted former standby, which has LOCAL_IDS."""
    cluster = make_cluster(server_count=3 if has_witness else 2,
                           settings=SETTINGS | {"archive.url": S3Server.url})
    scenario = Scenario(cluster, has_archive=True)
    scenario.insert_rows(LOCAL_IDS)
    standby = scenario.wait_for_member("standby")
    standby.kill()
    witness = scenario.wait_for_member("witness") if has_witness else None
    scenario.insert_rows(ALL_IDS[len(LOCAL_IDS):])
    if witness:
        witness.pause()  # After its restart, nobody takes over.
    erase_server(cluster.servers[0])
    if witness:
        witness.restart()
    standby.start()
    return scenario, standby


def run_recovery(cluster, server):
    return cluster.run("account", "recover", "shop", "--server", server.name,
                       "--accept-data-loss", check=False)


@pytest.mark.parametrize("status", [503, 403])
def test_recovery_fails_if_listed_packs_are_unreadable(proxy, make_cluster, status):
    scenario, standby = lose_owner(make_cluster, has_witness=False)
    proxy.choose_status = lambda path: status if "/packs/" in path.partition("?")[0] else None
    assert "cannot add the archived commits" in run_recovery(scenario.cluster, standby).stderr
    proxy.choose_status = lambda path: None
    scenario.recover_account(standby)
    assert read_ids(scenario.account) == ALL_IDS


@pytest.mark.parametrize("failing_path", ["/packs/", "/cluster"], ids=["packs", "marker"])
def test_recovery_with_a_complete_witness_needs_no_archive(proxy, make_cluster, failing_path):
    scenario, standby = lose_owner(make_cluster, has_witness=True)
    proxy.choose_status = lambda path: 403 if failing_path in path.partition("?")[0] else None
    result = run_recovery(scenario.cluster, standby)
    assert result.returncode == 0 and "Loss: none" in result.stdout, result.stderr
    assert read_ids(scenario.account) == ALL_IDS


def test_recovery_succeeds_while_the_archive_hangs(proxy, make_cluster):
    scenario, standby = lose_owner(make_cluster, has_witness=True)
    has_outage_ended = threading.Event()
    proxy.choose_status = lambda path: has_outage_ended.wait(120) and 503
    result = run_recovery(scenario.cluster, standby)
    has_outage_ended.set()
    assert result.returncode == 0 and "Loss: none" in result.stdout, result.stderr


@pytest.mark.parametrize("missing_index, expected_count", [(2, ROW_COUNT), (6, 6)],
                         ids=["within_the_copy", "after_the_copy"])
def test_recovery_takes_the_commits_beside_a_missing_pack(
        make_cluster, tmp_path, missing_index, expected_count):
    cluster = make_cluster(
        server_count=2, settings=SETTINGS | {"archive.url": f"file://{tmp_path}"})
    scenario = Scenario(cluster, has_archive=True)
    standby = scenario.wait_for_member("standby")
    for index in range(ROW_COUNT):
        if index == LOCAL_ROW_COUNT:
            standby.kill()
        earlier_packs = set(tmp_path.glob("packs/s0/pack-*"))
        scenario.account.execute(f"INSERT INTO d.u VALUES ('{os.urandom(20_000).hex()}')")
        scenario.insert_rows([index])
        if index == missing_index:
            pack = max(set(tmp_path.glob("packs/s0/pack-*")) - earlier_packs,
                       key=lambda path: path.stat().st_size)
    erase_server(cluster.servers[0])
    pack.unlink()
    standby.start()
    scenario.recover_account(standby)
    assert read_ids(scenario.account) == list(range(expected_count))


def test_recovery_restores_the_snapshot_before_a_missing_pack(make_cluster, tmp_path):
    scenario, standby = erase_history_without_standby(make_cluster, tmp_path)
    scenario.insert_rows([50])
    earlier_packs = set(tmp_path.glob("packs/s0/pack-*"))
    scenario.insert_rows([51])
    missing_packs = set(tmp_path.glob("packs/s0/pack-*")) - earlier_packs
    scenario.insert_rows([52])
    erase_server(scenario.cluster.servers[0])
    for pack in missing_packs:
        pack.unlink()
    standby.start()
    scenario.recover_account(standby)
    assert read_ids(scenario.account) == ALL_IDS + [50]


def insert_rows_after_snapshot(scenario, archive_directory):
    """Inserts ROW_COUNT rows, and returns the packs of the third."""
    call_server(scenario.cluster.servers[0], "archive/erase")  # This uploads a snapshot.
    scenario.insert_rows([0, 1])
    earlier_packs = set(archive_directory.glob("packs/s0/pack-*"))
    scenario.insert_rows([2])
    packs = set(archive_directory.glob("packs/s0/pack-*")) - earlier_packs
    scenario.insert_rows(range(3, ROW_COUNT))
    return packs


def test_recovery_keeps_a_copy_that_ends_after_a_missing_pack(make_cluster, tmp_path, request):
    if "TENANTDB_PRIVATE_NETWORK" not in os.environ:
        subprocess.run(["unshare", "--net", sys.executable, "-m", "pytest",
                        f"{__file__}::{request.node.name}", f"--basetemp={tmp_path}/nested"],
                       env=os.environ | {"TENANTDB_PRIVATE_NETWORK": "1"}, check=True)
        return
    enable_private_loopback()
    cluster = make_cluster(
        server_count=3, settings=SETTINGS | {"archive.url": f"file://{tmp_path}"})
    scenario = Scenario(cluster, has_archive=True)
    owner, standby = cluster.servers[0], scenario.wait_for_member("standby")
    missing_packs = insert_rows_after_snapshot(scenario, tmp_path)
    # The owner crashes with a commit that its standby has not received.
    with scenario.account.connect("d", owner.name) as connection, ThreadPoolExecutor() as pool:
        query_rows(connection, f"SET @text = '{os.urandom(30_000).hex()}'")
        run_nft(DROP_LARGE_PACKETS)
        pool.submit(query_rows, connection, "INSERT INTO u VALUES (@text)")
        time.sleep(0.1)
        owner.kill()
        wait_until(lambda: read_placement(cluster)["server"] == standby.name)
        run_nft("delete table inet large_packets")
    scenario.insert_rows([100, 101])
    witness = scenario.wait_for_member("witness")
    with hide_archive(cluster):
        witness.pause()
        standby.kill()
        witness.kill()
        standby.start()
        scenario.recover_account(standby)
        erase_server(standby)
    for pack in missing_packs:
        pack.unlink()
    owner.start()
    scenario.recover_account(owner)
    assert read_ids(scenario.account)[:ROW_COUNT] == list(range(ROW_COUNT))


@pytest.mark.parametrize("is_gap_in_witness_log", [False, True])
def test_takeover_serves_no_state_before_a_missing_pack(
        make_cluster, tmp_path, is_gap_in_witness_log):
    cluster = make_cluster(server_count=3, settings=SETTINGS | {
        "archive.url": f"file://{tmp_path}", "replication.restore_delay": "1s"})
    scenario = Scenario(cluster, has_archive=True)
    if is_gap_in_witness_log:
        scenario.kill_standby()
    missing_packs = insert_rows_after_snapshot(scenario, tmp_path)
    if not is_gap_in_witness_log:
        scenario.kill_standby()
    witness = scenario.wait_for_member("witness")
    scenario.insert_rows([ROW_COUNT])
    for pack in missing_packs:
        pack.unlink()
    erase_server(cluster.servers[0])
    wait_until(lambda: read_placement(cluster)["server"] == witness.name
               or "cannot take over from the archive" in witness.read_log(), timeout=30)
    if is_gap_in_witness_log:
        assert read_ids(scenario.account) == list(range(ROW_COUNT + 1))
    else:
        assert read_placement(cluster)["server"] == "s0"
