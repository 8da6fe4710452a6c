"""`account recover` with copies that an earlier recovery has separated; see journal/recovery.md."""

import shutil
import time

import pytest

from faults.test_recovery_from_archive import erase_server, read_ids
from faults.test_recovery_sources import ALL_IDS, LOCAL_IDS, SETTINGS, Scenario, call_server
from harness import query_rows, wait_until
from harness.archive import hide_archive
from harness.directory_loss import back_up_etcd, lose_etcd_data

LATER_IDS = list(range(100, 120))


def start_scenario(make_cluster, tmp_path, server_count=2):
    return Scenario(make_cluster(server_count=server_count, settings=SETTINGS | {
        "archive.url": f"file://{tmp_path}"}), has_archive=True)


def wait_for_set_aside_copy(cluster):
    wait_until(lambda: cluster.run_json("status")["unexplained_copies"], timeout=20)


def recover_from_image(scenario, source_role, omitted_ids):
    """Returns the new owner, after a recovery that omits `omitted_ids` but reports no loss."""
    owner, standby = scenario.cluster.servers[0], scenario.wait_for_member("standby")
    if source_role == "witness":
        scenario.kill_standby()
    source = scenario.wait_for_member(source_role)
    scenario.insert_rows(LOCAL_IDS)
    source.pause()
    image_directory = shutil.copytree(source.data_directory, source.directory / "image")
    source.resume()
    scenario.account.execute(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in omitted_ids))
    source.pause()
    owner.kill()
    erase_server(source)
    image_directory.rename(source.data_directory)
    for server in {source, standby}:
        server.start()
    with hide_archive(scenario.cluster):
        scenario.recover_account(standby)
    assert read_ids(scenario.account) == LOCAL_IDS
    scenario.cluster.run("account", "placement", "shop", "--copies", 1)
    scenario.insert_rows(LATER_IDS)
    return standby


@pytest.mark.parametrize("source_role, omitted_count, has_erasure", [
    ("standby", 1, False), ("standby", 10, True), ("witness", 1, False)])
def test_recovery_keeps_the_commits_that_a_recovered_image_lacked(
        make_cluster, tmp_path, source_role, omitted_count, has_erasure):
    scenario = start_scenario(make_cluster, tmp_path, 3 if source_role == "witness" else 2)
    former_owner, omitted_ids = scenario.cluster.servers[0], list(range(50, 50 + omitted_count))
    owner = recover_from_image(scenario, source_role, omitted_ids)
    if has_erasure:
        call_server(owner, "archive/erase")
    former_owner.start()
    wait_for_set_aside_copy(scenario.cluster)
    owner.kill()
    scenario.recover_account(former_owner)
    assert read_ids(scenario.account) == LOCAL_IDS + omitted_ids


def test_recovery_sets_aside_a_copy_whose_last_commit_may_be_unacknowledged(make_cluster, tmp_path):
    scenario = start_scenario(make_cluster, tmp_path)
    former_owner = scenario.cluster.servers[0]
    erase_server(recover_from_image(scenario, "standby", [50]))
    former_owner.start()
    scenario.recover_account(former_owner)
    # The copy is served if a checkpoint has recorded that its last commit is final.
    if read_ids(scenario.account) != LOCAL_IDS + [50]:
        assert read_ids(scenario.account) == LOCAL_IDS + LATER_IDS
        wait_for_set_aside_copy(scenario.cluster)


def test_recovery_skips_the_copy_of_an_undone_recovery(make_cluster, tmp_path):
    scenario = start_scenario(make_cluster, tmp_path)
    owner, standby = scenario.cluster.servers[0], scenario.wait_for_member("standby")
    standby.kill()
    scenario.insert_rows(ALL_IDS[:15])
    owner.kill()
    standby.start()
    with hide_archive(scenario.cluster):
        scenario.recover_account(standby)
    scenario.insert_rows([100])
    standby.kill()
    owner.start()
    scenario.recover_account(owner)
    assert read_ids(scenario.account) == ALL_IDS[:15]
    standby.start()
    scenario.wait_for_member("standby")
    wait_for_set_aside_copy(scenario.cluster)
    time.sleep(2)  # Labels are saved once a second.
    standby.kill()
    scenario.insert_rows(ALL_IDS[15:])
    erase_server(owner)
    standby.start()
    scenario.recover_account(standby)
    assert read_ids(scenario.account) == ALL_IDS


@pytest.mark.parametrize("is_undecided, early_count", [(False, 0), (True, 1), (True, 0)])
def test_recovery_prefers_the_newest_lineage(make_cluster, tmp_path, is_undecided, early_count):
    """The former owner's new standby has `early_count` commits from after the first recovery."""
    scenario = start_scenario(make_cluster, tmp_path)
    cluster = scenario.cluster
    former_owner, owner = cluster.servers[0], scenario.wait_for_member("standby")
    owner.kill()
    scenario.account.execute(*(f"INSERT INTO d.t VALUES ({index})" for index in range(100, 130)))
    former_owner.kill()
    owner.start()
    with hide_archive(cluster):
        scenario.recover_account(owner)
    if early_count > 0:
        scenario.insert_rows(LOCAL_IDS[:early_count])
    former_owner.start()
    scenario.wait_for_member("standby")
    time.sleep(2)  # Labels are saved once a second.
    former_owner.kill()
    scenario.insert_rows(LOCAL_IDS[early_count:])
    erase_server(owner)
    if is_undecided:
        lose_etcd_data(cluster)
    former_owner.start()
    if is_undecided:
        cluster.run("directory", "rebuild", "--servers", 1, check=False)
    scenario.recover_account(former_owner)
    with scenario.account.connect("d", former_owner.name) as connection:
        assert [row[0] for row in query_rows(connection, "SELECT id FROM t")] == LOCAL_IDS


def test_adoption_of_a_diverged_copy_suspends_under_no_lock(make_cluster, tmp_path):
    """The fixture fails the test if a server logs a suspension under a thread lock."""
    scenario = start_scenario(make_cluster, tmp_path)
    cluster, former_owner = scenario.cluster, scenario.cluster.servers[0]
    owner = recover_from_image(scenario, "standby", [50])
    former_owner.start()
    wait_for_set_aside_copy(cluster)
    former_owner.kill()
    erase_server(owner)
    lose_etcd_data(cluster)
    former_owner.start()
    cluster.run("directory", "rebuild", "--servers", 1, check=False)
    scenario.recover_account(former_owner)
    with scenario.account.connect("d", former_owner.name) as connection:
        assert [row[0] for row in query_rows(connection, "SELECT id FROM t")] == LOCAL_IDS + [50]


def test_recovery_keeps_the_commit_that_a_directory_backup_has_hidden(make_cluster, tmp_path):
    """The backup calls the removed standby complete, so the first recovery reports no loss."""
    scenario = start_scenario(make_cluster, tmp_path)
    cluster = scenario.cluster
    former_owner, owner = cluster.servers[0], scenario.wait_for_member("standby")
    scenario.insert_rows(LOCAL_IDS)
    back_up_etcd(cluster)
    owner.kill()
    scenario.account.execute("INSERT INTO d.t VALUES (50)")
    former_owner.kill()
    lose_etcd_data(cluster)
    owner.start()
    with hide_archive(cluster):
        scenario.recover_account(owner)
    cluster.run("account", "placement", "shop", "--copies", 1)
    scenario.insert_rows(LATER_IDS)
    former_owner.start()
    wait_for_set_aside_copy(cluster)
    owner.kill()
    scenario.recover_account(former_owner)
    assert read_ids(scenario.account) == LOCAL_IDS + [50]
