"""History that only the archive holds: moves omit it, commands read it, and it is deleted."""

import fcntl
import secrets
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pymysql
import pytest

from harness import CommandError, query_rows, wait_until
from harness.archive import (create_shop, damage_object, hand_over, insert_row, read_ids,
                             restore_all, wait_until_archived)
from harness.reply_proxy import ReplyProxy

MIN_OMITTED_AGE_SECONDS = 5
ZSTD_MAGIC = bytes.fromhex("28b52ffd")


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


@pytest.fixture
def make_source(make_cluster, directory):
    return lambda server_count=2, copies=2, **settings: make_cluster(
        server_count=server_count, copies=copies,
        settings={"archive.url": f"file://{directory}", "archive.upload_interval": "100ms",
                  "archive.segment_size": "64KiB", "change_log.segment_size": "64KiB"} | settings)


def write_history(account, commit_count=40):
    insert_row(account, 1)
    account.execute(*(f"UPDATE shop.t SET v = REPEAT('{index}', 20000) WHERE id = 1"
                      for index in range(commit_count)))


def get_shop(account):
    return account.cluster.run_json("account", "show", account.name)["databases"][0]


def discard_local_history(account):
    wait_until_archived(account.cluster)
    account.cluster.run("log", "discard", account.name, "--accept-history-loss")
    assert get_shop(account)["oldest_position"] > 1


def restore_in_place(account, *arguments):
    account.cluster.run("restore", account.name, "--in-place", *arguments)


def count_local_log_bytes(server):
    return sum(path.stat().st_size for path in server.data_directory.glob("accounts/*/log/*"))


def test_move_omits_history_that_every_command_still_reads(make_source, tmp_path):
    cluster = make_source(4)
    account = create_shop(cluster, "acme", "s0")
    account.execute("CREATE DATABASE gone", "CREATE TABLE gone.t (id INT)", "DROP DATABASE gone")
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "snapshot")
    insert_row(account, 2, size=5 << 20)
    insert_row(account, 3)
    account.execute("DELETE FROM shop.t WHERE id = 2")
    write_history(account)
    commits = account.read_change_log("shop")
    dropped_commits = account.read_change_log("gone")
    wait_until_archived(cluster)
    time.sleep(MIN_OMITTED_AGE_SECONDS)
    standby = cluster.run_json("account", "show", "acme")["standby"]
    destination = min({"s1", "s2", "s3"} - {standby})

    assert cluster.run_json("move", "acme", "--to", destination)["bytes_copied"] < 2 << 20
    assert get_shop(account)["oldest_position"] > 10
    assert account.read_change_log("shop") == commits
    assert account.read_change_log("shop", "--from", 4) == commits[3:]
    assert account.read_change_log("gone") == dropped_commits
    assert all(copy["origin"] == "empty" for copy in account.verify()["copies"])
    cluster.run("verify", "acme", "--snapshot", tmp_path / "snapshot")
    cluster.run("restore", "earlier", "--from-account", "acme", "--to-time", commits[3]["time"])
    assert read_ids(cluster, "earlier") == [2, 3]
    restore_in_place(account, "--to-sequence", commits[2]["sequence"])
    assert read_ids(cluster, "acme") == [2]


def test_move_omits_the_archived_part_of_a_segment_that_is_still_written(make_source):
    cluster = make_source(copies=1, **{"change_log.segment_size": "8MiB"})
    account = create_shop(cluster, "acme", "s0")
    write_history(account)
    wait_until_archived(cluster)
    time.sleep(MIN_OMITTED_AGE_SECONDS)
    with account.connect() as reader:
        reader.begin()  # Its snapshot needs the next commit, however late the move begins.
        query_rows(reader, "SELECT COUNT(*) FROM shop.t")
        insert_row(account, 2)
        commits = account.read_change_log("shop")

        # After a timeout of its lookup in the archive, a move copies all history.
        def move_and_check():
            account.move_to("s1")
            account.move_to("s0")
            return get_shop(account)["oldest_position"] > 10

        wait_until(move_and_check)
        assert query_rows(reader, "SELECT id FROM shop.t") == [(1,)]
    insert_row(account, 3)
    cluster.servers[0].restart()
    assert account.read_change_log("shop")[:-1] == commits
    account.verify()


def test_open_snapshot_keeps_its_history_in_a_move(make_source, directory):
    cluster = make_source(copies=1)
    account = create_shop(cluster, "acme", "s0")
    write_history(account)
    with account.connect() as reader:
        reader.begin()
        query_rows(reader, "SELECT COUNT(*) FROM shop.t")
        for row_id in range(2, 30):
            insert_row(account, row_id, size=20000)
        wait_until_archived(cluster)
        time.sleep(MIN_OMITTED_AGE_SECONDS)
        account.move_to("s1")
        directory.rename(directory.with_name("unmounted"))
        assert get_shop(account)["oldest_position"] > 10
        assert query_rows(reader, "SELECT id FROM shop.t") == [(1,)]


@pytest.mark.parametrize("has_archive", [True, False])
def test_partial_result_continues_on_a_copy_without_its_history(
        make_cluster, directory, has_archive):
    cluster = make_cluster(server_count=3, copies=1, gateway_count=1, settings={
        "archive.url": f"file://{directory}", "archive.upload_interval": "100ms",
        "archive.segment_size": "64KiB", "change_log.segment_size": "64KiB"})
    account = create_shop(cluster, "acme", "s0")
    row_ids = list(range(1, 401))
    account.execute(
        "INSERT INTO shop.t VALUES " + ", ".join(f"({row_id}, '')" for row_id in row_ids))
    cursor = account.connect(server="g0").cursor(pymysql.cursors.SSCursor)
    # The result is far larger than the buffers between the owner and the client.
    cursor.execute("SELECT id, LENGTH(v), REPEAT('x', 200000) FROM shop.t ORDER BY id")
    account.execute("UPDATE shop.t SET v = REPEAT('y', 30000) WHERE id < 400",  # It is staged.
                    "DELETE FROM shop.t WHERE id = 400", "INSERT INTO shop.t VALUES (401, '')")
    account.execute("UPDATE shop.t SET v = REPEAT('z', 100000) WHERE id = 398")
    position = get_shop(account)["position"]
    wait_until_archived(cluster)
    time.sleep(MIN_OMITTED_AGE_SECONDS)
    account.execute("DELETE FROM shop.t WHERE id = 399")

    # After a timeout of its lookup in the archive, a move copies all history.
    def move_and_check():
        account.move_to("s2" if account.get_owner() == "s1" else "s1")
        return get_shop(account)["oldest_position"] >= position

    wait_until(move_and_check)
    if not has_archive:
        directory.rename(directory.with_name("unmounted"))
    cluster.servers[0].kill()  # The read has stayed there.
    if has_archive:
        assert [row[:2] for row in cursor] == [(row_id, 0) for row_id in row_ids]
    else:
        with pytest.raises(pymysql.OperationalError, match="1213|2013"):
            cursor.fetchall()
        cursor._result.unbuffered_active = False  # PyMySQL would wait for the remaining rows.


def test_lost_reply_is_recovered_from_an_archived_receipt(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1, settings={
        "archive.upload_interval": "100ms", "archive.pack_age": "100ms"})
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = create_shop(cluster, "acme")
        with account.connect(server="g0") as connection:
            query_rows(connection, "DO 0")  # An idle session would first ask for the sequence.
            proxy.drop_replies()
            insertion = pool.submit(connection.query, "INSERT INTO shop.t VALUES (1, '')")
            wait_until(lambda: read_ids(cluster, "acme") == [1])
            wait_until_archived(cluster)
            wait_until(lambda: not any(cluster.directory.glob("archive/packs/s0/*")))
            discard_local_history(account)
            proxy.reset_connections()
            assert insertion.result() == 1


def test_archive_that_only_one_server_reaches_lets_no_history_go(make_source, directory):
    cluster = make_source(3, **{"archive.local_history_size": "1KiB",
                                "archive.local_history_age": "200ms"})
    wait_until_archived(cluster)
    for server in cluster.servers[1:]:
        local_copy = shutil.copytree(directory, directory.with_name(server.name))
        server.configure({"archive.url": f"file://{local_copy}"})
        server.restart()
    account = create_shop(cluster, "acme", "s0")
    write_history(account)
    wait_until(lambda: any(directory.glob("accounts/*/found-*")))
    time.sleep(MIN_OMITTED_AGE_SECONDS)
    for destination in ["s1", "s2"]:
        assert get_shop(account)["oldest_position"] == 1
        account.move_to(destination)
    assert get_shop(account)["oldest_position"] == 1


def test_both_copies_trim_archived_history(make_source, directory):
    cluster = make_source(**{"archive.local_history_size": "1KiB",
                             "archive.local_history_age": "200ms"})
    account = create_shop(cluster, "acme", "s0")
    write_history(account)
    wait_until(lambda: all(0 < count_local_log_bytes(server) < 300 << 10
                           for server in cluster.servers), ignored=(OSError,))
    commits = account.read_change_log("shop")
    assert [commit["position"] for commit in commits] == list(range(1, 44))
    account.verify()

    directory.rename(directory.with_name("unmounted"))
    directory.mkdir()
    assert account.read_change_log("shop", "--from", 43) == commits[-1:]
    with pytest.raises(CommandError, match="only in the archive.*lacks this cluster's marker"):
        cluster.run("verify", "acme")


def test_damaged_segment_fails_reads_and_changes_nothing(make_source, directory):
    cluster = make_source(1)
    account = create_shop(cluster, "acme")
    write_history(account)
    sequence = account.read_change_log("shop")[1]["sequence"]
    discard_local_history(account)
    segments = sorted(directory.glob("accounts/*/commits-*"))
    damage_object(segments[len(segments) // 2])
    for arguments in [("verify", "acme"),
                      ("restore", "acme", "--in-place", "--to-sequence", sequence)]:
        with pytest.raises(CommandError, match=r"the archive lacks sequences \d+ to \d+.*damaged"):
            cluster.run(*arguments)
    assert read_ids(cluster, "acme") == [1]


def test_discarded_commits_are_read_from_packs_and_then_from_segments(make_source, directory):
    cluster = make_source(1, **{"archive.segment_size": "8MiB", "archive.pack_age": "3s"})
    account = create_shop(cluster, "acme")
    wait_until_archived(cluster)
    insert_row(account, 1)
    commits = account.read_change_log("shop")
    discard_local_history(account)
    assert account.read_change_log("shop") == commits
    wait_until(lambda: not any(directory.glob("packs/s0/*")))
    wait_until_archived(cluster)
    assert account.read_change_log("shop") == commits


def test_restores_cross_a_drop_with_an_archived_snapshot(make_cluster, directory):
    cluster = make_cluster(server_count=1, settings={"archive.url": ""})
    account = create_shop(cluster, "acme")
    insert_row(account, 1)
    cluster.run("log", "discard", "acme", "--accept-history-loss")
    cluster.servers[0].configure({"archive.url": f"file://{directory}",
                                  "archive.upload_interval": "100ms"})
    cluster.servers[0].restart()
    wait_until_archived(cluster)
    insert_row(account, 2)
    commit_time = account.read_change_log("shop")[-1]["time"]
    account.execute("DROP TABLE shop.t")
    discard_local_history(account)

    cluster.run("restore", "earlier", "--from-account", "acme", "--to-time", commit_time)
    restore_in_place(account, "--to-time", commit_time)
    assert read_ids(cluster, "acme") == read_ids(cluster, "earlier") == [1, 2]
    with pytest.raises(CommandError, match="the retained history begins later"):
        restore_in_place(account, "--to-time", "2020-01-01T00:00:00Z")
    account.verify()


def test_history_expires_up_to_the_newest_snapshot(make_source, make_cluster, directory):
    cluster = make_source(1, **{"change_log.retention_age": "2s", "change_log.min_age": "1s",
                                "archive.pack_age": "200ms"})
    account = create_shop(cluster, "acme")
    write_history(account)
    wait_until_archived(cluster)
    wait_until(lambda: not any(directory.glob("accounts/*/commits-*"))
               and not any(directory.glob("packs/s0/*"))
               and len(list(directory.glob("accounts/*/snapshot-*"))) == 1)
    cluster.run("log", "discard", "acme", "--accept-history-loss")
    with pytest.raises(CommandError, match="retention has removed.*oldest_position=44"):
        account.read_change_log("shop", "--from", 1)
    cluster.run("archive", "status", "--check")

    target = make_cluster(server_count=1)
    restore_all(target, f"file://{directory}")
    assert read_ids(target, "acme") == [1]


def contains_secret(directory, secret, patterns=("accounts/*/commits-*", "packs/*/*")):
    """Whether a block of the matching objects has `secret`."""
    for path in [path for pattern in patterns for path in directory.glob(pattern)]:
        for frame in path.read_bytes().split(ZSTD_MAGIC)[1:]:
            # The next block's header follows the frame, which the program reports after its output.
            if secret.encode() in subprocess.run(["zstd", "-dcf"], input=ZSTD_MAGIC + frame,
                                                 capture_output=True).stdout:
                return True
    return False


@pytest.mark.parametrize("command", [
    ("log", "discard", "acme", "--archive", "--accept-history-loss"),
    ("account", "drop", "acme", "--purge")], ids=["discard", "purge"])
def test_erasure_reaches_the_packs_of_every_owner(make_source, make_cluster, directory, command):
    cluster = make_source()
    account, neighbour = create_shop(cluster, "acme", "s0"), create_shop(cluster, "other", "s0")
    secret = secrets.token_hex()
    for row_id, owner in enumerate(["s0", "s1"]):
        account.move_to(owner)
        wait_until_archived(cluster)
        account.execute(f"INSERT INTO shop.t VALUES (9, '{secret}')", "DELETE FROM shop.t")
        insert_row(neighbour, row_id)
        wait_until_archived(cluster)
    assert contains_secret(directory, secret)

    assert cluster.run_json(*command)["archive_erasure"] == "pending"
    wait_until_archived(cluster)
    assert not contains_secret(directory, secret)
    target = make_cluster(server_count=1)
    assert ("acme" in restore_all(target, f"file://{directory}")) == ("--purge" not in command)
    assert read_ids(target, "other") == [0, 1]


def test_erasure_reaches_a_standby_that_restarts(make_source):
    cluster = make_source(3, **{"replication.rebuild_delay": "3s"})
    account = create_shop(cluster, "acme", "s0")
    secret = secrets.token_hex()
    account.execute(f"INSERT INTO shop.t VALUES (9, '{secret}')", "DELETE FROM shop.t")
    standby = cluster.get_server(wait_until(lambda: account.get_status()["standby"]))
    standby.kill()
    wait_until(lambda: account.get_status()["witness"])

    cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    standby.start()
    wait_until_archived(cluster)
    account.move_to(standby.name)
    assert secret not in str(account.read_change_log("shop"))


@pytest.mark.parametrize("copies", [1, 2])
def test_erasure_survives_a_crash(make_source, copies):
    cluster = make_source(3, copies=copies, **{"storage.checkpoint_interval": "1h"})
    account = create_shop(cluster, "acme", "s0")
    secret = secrets.token_hex()
    account.execute(f"INSERT INTO shop.t VALUES (9, '{secret}')")
    sequence = account.get_status()["sequence"]
    account.execute("DELETE FROM shop.t")
    standby = wait_until(lambda: account.get_status()["standby"]) if copies > 1 else "s0"
    cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    wait_until_archived(cluster)
    cluster.stop(force=True)
    cluster.start()

    account.move_to(standby)
    with pytest.raises(CommandError, match="oldest"):
        cluster.run("restore", "copy", "--from-account", "acme", "--to-sequence", sequence)
    account.move_to("s2" if standby == "s1" else "s1")
    assert secret not in str(account.read_change_log("shop"))


@contextmanager
def block_opens(path):
    """Holds a write lease, for which other processes' opens of `path` wait."""
    with open(path) as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0,
                   f"no other process has {path} open", ignored=(BlockingIOError,))
        yield


def test_trim_that_spans_a_cutover_keeps_the_history_of_an_open_transaction(make_source, directory):
    cluster = make_source(3, copies=3, **{
        "archive.local_history_size": "64KiB", "archive.local_history_age": "100ms"})
    account = create_shop(cluster, "acme", "s0")
    with account.connect("shop", server="s0") as reader:
        query_rows(reader, "BEGIN")
        assert query_rows(reader, "SELECT id FROM t") == []
        write_history(account)
        wait_until_archived(cluster)
        wait_until(lambda: len(list(directory.rglob("*found*"))) >= 3, "all copies trim")
        time.sleep(1)
        # A trim reads its bounds, and then the archive's marker.
        with block_opens(directory / "cluster"):
            insert_row(account, 2)  # A commit makes the next trim due.
            time.sleep(0.5)
            account.move_to("s1")
        time.sleep(1)
        account.move_to("s0")
        account.move_to("s1")  # It rebuilds the snapshot from its own history.
        assert query_rows(reader, "SELECT id FROM t") == []


def test_erasure_fails_while_a_reader_keeps_the_history(make_source):
    cluster = make_source(1, **{"archive.segment_size": "8MiB"})
    account = create_shop(cluster, "acme")
    account.execute("CREATE DATABASE billing", "CREATE TABLE billing.cards (id INT)")
    for row_id in range(32):  # More than the pipe and the sockets buffer.
        insert_row(account, row_id, size=1 << 20)
    command = ("log", "discard", "acme", "--archive", "--accept-history-loss")
    reader = cluster.spawn("log", "show", "acme/shop", "--json")
    assert reader.stdout.readline()
    with pytest.raises(CommandError, match="the erasure is incomplete, because servers=s0"):
        cluster.run(*command)

    reader.communicate()
    cluster.run(*command)
    wait_until_archived(cluster)
    assert account.read_change_log("billing") == []


def test_purge_during_an_outage_is_completed_after_a_crash(make_source, directory):
    cluster = make_source(1)
    write_history(create_shop(cluster, "acme"))
    wait_until_archived(cluster)
    volume = directory.rename(directory.with_name("volume"))
    cluster.run("account", "drop", "acme", "--purge")
    cluster.servers[0].kill()
    cluster.servers[0].start()
    assert len(cluster.run_json("archive", "status")["pending_erasures"]) == 1
    volume.rename(directory)
    wait_until_archived(cluster)
    assert [path.name for path in directory.glob("accounts/*/*")] == ["purged"]
    assert not any(directory.glob("packs/*/*"))


@pytest.mark.parametrize("has_open_transaction", [False, True])
def test_no_snapshot_after_an_erasure_has_a_deleted_row(make_source, make_cluster, directory,
                                                        has_open_transaction):
    cluster = make_source(2)
    account = create_shop(cluster, "acme")
    key, value = secrets.token_hex(16), secrets.token_hex(16)
    erase = ("log", "discard", "acme", "--archive", "--accept-history-loss")

    def upload_snapshots():
        for command in ("drop", "undrop"):
            cluster.run("account", command, "acme")
            wait_until_archived(cluster)

    def has_deleted_row():
        return any(contains_secret(directory, text, ["accounts/*/part-*"]) for text in (key, value))

    insert_row(account, 1)
    account.execute("CREATE TABLE shop.users (email CHAR(32) PRIMARY KEY, v TEXT)",
                    f"INSERT INTO shop.users VALUES ('{key}', '{value}')")
    cluster.run(*erase)  # Both copies flush the row to a table file.
    assert has_deleted_row()
    with account.connect() as connection:
        if has_open_transaction:
            query_rows(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        account.execute("DELETE FROM shop.users")
        if not has_open_transaction:
            upload_snapshots()  # They have the sequence of the erasure's snapshot.
        cluster.run(*erase)
        if has_open_transaction:
            assert query_rows(connection, "SELECT v FROM shop.users") == [(value,)]
    wait_until_archived(cluster)
    assert not has_deleted_row()

    hand_over(account)
    upload_snapshots()
    assert not has_deleted_row()
    target = make_cluster(server_count=1)
    restore_all(target, f"file://{directory}")
    assert read_ids(target, "acme") == [1]


@pytest.mark.parametrize("copies_table", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="journal/bugs/erasure_keeps_dropped_column.md"))])
def test_no_snapshot_after_an_erasure_has_a_dropped_column(make_cluster, tmp_path, copies_table):
    cluster = make_cluster(server_count=1, settings={"archive.url": f"file://{tmp_path}"})
    account, secret = create_shop(cluster, "acme"), secrets.token_hex(16)
    account.execute(f"INSERT INTO shop.t VALUES (1, '{secret}')", "ALTER TABLE shop.t DROP v")
    if copies_table:
        account.execute("ALTER TABLE shop.t FORCE")
    cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    wait_until_archived(cluster)
    assert not contains_secret(tmp_path, secret, ["accounts/*/part-*"])


@pytest.mark.parametrize(
    "state", ["suspended", "over_limit", "locked", "open_transaction", "virtual_warning"])
def test_dropped_column_does_not_stop_an_erasure(make_cluster, tmp_path, state):
    cluster = make_cluster(server_count=1, settings={"archive.url": f"file://{tmp_path}"})
    account, secret = create_shop(cluster, "acme"), secrets.token_hex(16)
    patterns = ["accounts/*/part-*", "accounts/*/commits-*", "packs/*/*"]
    account.execute(
        "USE shop", "CREATE TABLE u (id INT PRIMARY KEY, body TEXT, "
        "n INT AS (JSON_VALUE(body, '$.n')), unused INT, KEY (n))",
        "INSERT u (id) VALUES (1)", "ALTER TABLE u DROP unused",
        f"INSERT t VALUES (1, '{secret}')", "DELETE FROM t")
    wait_until_archived(cluster)
    assert contains_secret(tmp_path, secret, patterns)
    with account.connect() as connection:
        if state == "suspended":
            cluster.run("account", "suspend", "acme")
        elif state == "over_limit":
            cluster.run("account", "limits", "acme", "--storage", "1")
        elif state == "locked":
            query_rows(connection, "LOCK TABLES shop.u WRITE")
        elif state == "open_transaction":  # A copy of the table would have to exclude this writer.
            query_rows(connection, "BEGIN")
            query_rows(connection, "INSERT shop.u (id) VALUES (2)")
        else:
            query_rows(connection, """UPDATE IGNORE shop.u SET body = '{"n": "none"}'""")
        cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
        wait_until_archived(cluster)
        assert not contains_secret(tmp_path, secret, patterns)
