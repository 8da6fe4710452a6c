"""The invariant of journal/recovery.md, for each combination of a recovery's sources."""

import http.client
import itertools
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from faults.test_recovery_from_archive import (erase_server, insert_archived_rows, read_ids,
                                               read_placement)
from harness import query_rows, wait_until
from harness.admin_port import make_tls_context
from harness.archive import hide_archive
from harness.directory_loss import back_up_etcd, lose_etcd_data
from harness.disk_image import restore_image, take_image

SETTINGS = {"archive.upload_interval": "500ms", "storage.checkpoint_interval": "500ms",
            "replication.rebuild_delay": "10min", "replication.restore_delay": "10min"}
LOCAL_IDS = list(range(5))  # The recovered copy has these rows.
ALL_IDS = list(range(21))
UNACKNOWLEDGED_ID = 99
MARKER = b"damage marker"


def call_server(server, operation):
    """Returns the body of the response to an administration request for the account."""
    context = make_tls_context(server.directory.parent / "certificates")
    with closing(http.client.HTTPSConnection(
            "127.0.0.1", server.get_port("admin.listen"), context=context)) as connection:
        connection.request("POST", f"/v1/{operation}", '{"account": "shop"}')
        response = connection.getresponse()
        assert response.status == 200
        return response.read()


def encode_server_field(server):
    """Returns the Protobuf encoding of CopyLocation.server."""
    return bytes([0x0a, len(server.name)]) + server.name.encode()


class Scenario:
    def __init__(self, cluster, has_archive):
        self.cluster = cluster
        self.has_archive = has_archive
        self.account = cluster.create_account("shop", server="s0")
        self.account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
                             "CREATE TABLE d.u (b TEXT)")

    def wait_for_member(self, role):
        return self.cluster.get_server(
            wait_until(lambda: read_placement(self.cluster).get(role), role, timeout=20))

    def insert_rows(self, ids):
        if self.has_archive:
            insert_archived_rows(self.cluster, self.account, ids)
        else:
            self.account.execute(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in ids))

    def kill_standby(self):
        standby = self.wait_for_member("standby")
        standby.kill()
        self.wait_for_member("witness")
        return standby

    def recover_account(self, server):
        wait_until(lambda: self.cluster.run("account", "recover", "shop", "--server", server.name,
                                            "--accept-data-loss", check=False).returncode == 0)

    def recover_on_standby(self):
        """Leaves an account with all its members, whose last commit precedes a recovery."""
        owner, standby = self.wait_for_member("server"), self.wait_for_member("standby")
        standby.pause()
        owner.kill()
        standby.restart()
        self.recover_account(standby)
        owner.start()


# Each function leaves an owner with a witness. It returns the server of the recovery, and the
# function that starts it once the owner is lost.

def prepare_removed_standby(scenario, has_earlier_recovery):
    scenario.insert_rows(LOCAL_IDS)
    if has_earlier_recovery:
        scenario.recover_on_standby()
    standby = scenario.kill_standby()
    return standby, standby.start


def prepare_owner_image(scenario, has_earlier_recovery):
    prepare_removed_standby(scenario, has_earlier_recovery)
    owner = scenario.wait_for_member("server")
    owner.kill()
    image_directory = shutil.copytree(owner.data_directory, owner.directory / "image")
    owner.start()

    def start_from_image():
        image_directory.rename(owner.data_directory)
        owner.start()

    return owner, start_from_image


def prepare_former_owner(scenario, has_unacknowledged_commit):
    """The earlier recovery has the witness's log only if `has_unacknowledged_commit`."""
    standby = scenario.kill_standby()
    owner, witness = scenario.wait_for_member("server"), scenario.wait_for_member("witness")
    scenario.insert_rows(LOCAL_IDS)
    with scenario.account.connect("d", owner.name) as connection, ThreadPoolExecutor() as pool:
        query_rows(connection, "SELECT * FROM t")
        witness.pause()
        if has_unacknowledged_commit:
            pool.submit(query_rows, connection, f"INSERT INTO t VALUES ({UNACKNOWLEDGED_ID})")
            time.sleep(0.1)
        owner.kill()
        witness.kill()
    if has_unacknowledged_commit or not scenario.has_archive:
        witness.start()
    standby.start()
    scenario.recover_account(standby)
    if not witness.is_running():
        witness.start()
    # No standby follows if the new owner has chosen the lost one's server for it.
    wait_until(lambda: read_placement(scenario.cluster)["standby"]
               or encode_server_field(owner) in call_server(standby, "account/record"))
    if read_placement(scenario.cluster)["standby"]:
        scenario.kill_standby()
    return owner, owner.start


COPIES = {
    "removed_standby": (prepare_removed_standby, False),
    "removed_standby_after_recovery": (prepare_removed_standby, True),
    "owner_image": (prepare_owner_image, False),
    "owner_image_after_recovery": (prepare_owner_image, True),
    "owner_before_recovery": (prepare_former_owner, False),
    "owner_with_tail_before_recovery": (prepare_former_owner, True),
}


def damage_log(witness):
    paths = wait_until(lambda: [path for path in witness.data_directory.glob("shared/*.parts")
                                if MARKER in path.read_bytes()], ignored=(FileNotFoundError,))
    for path in paths:
        with open(path, "r+b") as file:
            file.seek(file.read().index(MARKER))
            file.write(b"X")


@pytest.mark.parametrize("copy_kind, witness_state, archive_state", itertools.product(
    COPIES, ["intact", "damaged", "absent"], ["log", "snapshot", "none"]))
def test_recovery_has_the_commits_of_each_intact_source(
        make_cluster, tmp_path, copy_kind, witness_state, archive_state):
    prepare_copy, variant = COPIES[copy_kind]
    has_archive = archive_state != "none"
    cluster = make_cluster(
        server_count=4 if prepare_copy is prepare_former_owner else 3,
        settings=SETTINGS | {"archive.url": f"file://{tmp_path}" if has_archive else ""})
    scenario = Scenario(cluster, has_archive)
    server, start_server = prepare_copy(scenario, variant)
    scenario.account.execute(f"INSERT INTO d.u VALUES ('{MARKER.decode()}')")
    scenario.insert_rows(ALL_IDS[len(LOCAL_IDS):-1])
    if archive_state == "snapshot":
        # The first step of `log discard --archive`, which would then wait 30 s for a standby.
        call_server(scenario.wait_for_member("server"), "archive/erase")
    scenario.insert_rows(ALL_IDS[-1:])
    owner, witness = scenario.wait_for_member("server"), scenario.wait_for_member("witness")

    if witness_state == "damaged":
        damage_log(witness)
    else:
        witness.pause()  # After its restart, nobody takes over.
    erase_server(owner)
    if witness_state == "intact":
        witness.restart()
    elif witness_state == "absent":
        erase_server(witness)
    start_server()
    scenario.recover_account(server)

    ids = read_ids(scenario.account)
    if has_archive or (witness_state == "intact" and prepare_copy is not prepare_former_owner):
        assert ids == ALL_IDS
    else:
        assert ids in (LOCAL_IDS, LOCAL_IDS + [UNACKNOWLEDGED_ID], ALL_IDS)


def erase_history_without_standby(make_cluster, tmp_path):
    """Returns the scenario and the removed standby. Only s0 and the snapshot have ALL_IDS."""
    cluster = make_cluster(
        server_count=2, settings=SETTINGS | {"archive.url": f"file://{tmp_path}"})
    scenario = Scenario(cluster, has_archive=True)
    scenario.insert_rows(LOCAL_IDS)
    standby = scenario.wait_for_member("standby")
    time.sleep(2)  # Labels are saved once a second.
    standby.kill()
    scenario.insert_rows(ALL_IDS[len(LOCAL_IDS):])
    call_server(cluster.servers[0], "archive/erase")
    return scenario, standby


def test_undecided_account_is_recovered_from_the_snapshot(make_cluster, tmp_path):
    scenario, standby = erase_history_without_standby(make_cluster, tmp_path)
    cluster = scenario.cluster
    erase_server(cluster.servers[0])
    lose_etcd_data(cluster)
    standby.start()
    cluster.run("directory", "rebuild", "--servers", 1, check=False)
    assert [entry["problem"] for entry in cluster.run_json("status")["degraded_accounts"]] == [
        "undecided"]
    scenario.recover_account(standby)
    with scenario.account.connect("d", standby.name) as connection:
        assert query_rows(connection, "SELECT COUNT(*) FROM t") == [(len(ALL_IDS),)]


def test_recovery_keeps_the_snapshot_before_a_damaged_object(make_cluster, tmp_path):
    scenario, standby = erase_history_without_standby(make_cluster, tmp_path)
    scenario.account.execute(*(f"INSERT INTO d.u VALUES ('{os.urandom(30_000).hex()}')"
                               for _ in range(40)))
    scenario.insert_rows([50])
    erase_server(scenario.cluster.servers[0])
    paths = [path for path in tmp_path.rglob("*") if path.stat().st_size > 200_000]
    for path in paths:
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"damage")
    standby.start()
    scenario.recover_account(standby)
    assert paths and read_ids(scenario.account) == ALL_IDS


def test_recovery_keeps_the_commits_of_an_image_that_has_served(make_cluster, tmp_path):
    """The snapshot has a higher sequence, but it lacks the image's later commit."""
    cluster = make_cluster(server_count=1, copies=1, settings={
        "archive.url": f"file://{tmp_path}", "archive.upload_interval": "500ms",
        "storage.wal_segment_size": "1MiB"})
    scenario, server = Scenario(cluster, has_archive=True), cluster.servers[0]
    scenario.insert_rows(LOCAL_IDS)
    back_up_etcd(cluster)
    image = take_image(server)
    scenario.insert_rows(ALL_IDS[len(LOCAL_IDS):])
    call_server(server, "archive/erase")
    server.kill()
    restore_image(server, image)
    lose_etcd_data(cluster)
    with hide_archive(cluster):
        server.start()
        scenario.account.execute("INSERT INTO d.t VALUES (50)")
    wait_until(lambda: [entry["problem"] for entry in cluster.run_json("status")[
        "degraded_accounts"]] == ["needs_recovery"], timeout=20)
    scenario.recover_account(server)
    assert read_ids(scenario.account) == LOCAL_IDS + [50]
