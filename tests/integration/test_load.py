"""Moves and crashes under the load generator, which checks every reply and the final contents."""

import re
import shlex
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Account
from harness.archive import wait_until_archived
from harness.commands import make_command
from harness.load import (
    PASSWORD, LoadError, create_accounts, create_dataset, format_event, make_group, run_load
)


def prepare_group(cluster, name, **fields):
    group = make_group(name, cluster.servers[0].sql_port, **fields)
    create_accounts(cluster, group)
    create_dataset(group)
    return group


def sum_logged_amounts(lines):
    return sum(
        int(change["after"]["total"]) - int((change.get("before") or {"total": 0})["total"])
        for line in lines for change in line.get("changes", [])
    )


@pytest.mark.parametrize("copies", [1, 2])
def test_twenty_moves_keep_connections_and_log_each_write_once(make_cluster, copies):
    cluster = make_cluster(copies=copies)
    neighbours = prepare_group(
        cluster, "shop", account_count=10, database_count=10, connection_count=20, rate=500
    )
    mover = prepare_group(
        cluster, "mover", database_count=40, active_database_count=1, archive_bytes=10**7,
        workload="transaction", connection_count=16, rate=300,
    )
    account = Account(cluster, "mover0", PASSWORD)
    first_position = len(account.read_change_log("mover0_d0")) + 1
    moves = [format_event(cluster, "move", "mover0", "--to", name) for name in ("s1", "s2", "s0")]

    report = run_load(
        neighbours, mover, event_commands=moves, event_count=20, event_interval=0.1, duration=0
    )

    assert [group["errors"] for group in report["groups"].values()] == [{}, {}]
    expected = report["groups"]["mover"]["databases"]["mover0_d0"]
    lines = account.read_change_log("mover0_d0", "--from", first_position)
    assert len(lines) == expected["acknowledged_commits"] > 0
    assert sum_logged_amounts(lines) == expected["acknowledged_amount"]
    account.verify()


def test_restart_under_load_keeps_logs_of_2500_databases_exact(make_cluster):
    cluster = make_cluster(server_count=1)
    group = prepare_group(
        cluster, "shop", account_count=250, database_count=10, row_count=20, connection_count=250,
        workload="transaction",
    )
    accounts = [Account(cluster, f"shop{index}", PASSWORD) for index in range(250)]

    def map_accounts(function):
        with ThreadPoolExecutor(8) as executor:
            return list(executor.map(function, accounts))

    def read_positions():
        return Counter({
            database["name"]: database["position"]
            for status in map_accounts(Account.get_status) for database in status["databases"]
        })

    first_positions = read_positions()
    pid_path = shlex.quote(str(cluster.servers[0].directory / "pid"))
    start = shlex.join(
        make_command("cluster", "start-server", "s0", "--data-dir", cluster.directory)
    )
    restart = f"kill -KILL $(cat {pid_path}) && flock {pid_path} true && {start}"

    report = run_load(group, event_commands=[restart], event_count=3, duration=0)["groups"]["shop"]

    assert report["errors"]
    logged_counts = read_positions() - first_positions
    for name, expected in report["databases"].items():
        unacknowledged_count = logged_counts[name] - expected["acknowledged_commits"]
        assert 0 <= unacknowledged_count <= expected["unknown_commits"], name
    map_accounts(Account.verify)


def test_commits_sync_the_wal_once_per_group_and_no_other_file(make_cluster, tmp_path):
    # An account that pauses gets a segment for an eighth of archive.segment_size, and the data set
    # exceeds an eighth of the default.
    cluster = make_cluster(server_count=1, settings={
        "storage.checkpoint_interval": "1h", "archive.segment_size": "64MiB"})
    group = prepare_group(cluster, "shop", account_count=10, database_count=10, connection_count=64)
    wait_until_archived(cluster)
    trace_path = tmp_path / "trace"
    tracer = subprocess.Popen(
        [
            "strace", "--follow-forks", "--decode-fds=path", "--string-limit=0", "-o", trace_path,
            "--trace=fsync,fdatasync,syncfs,sync,pwrite64", "-p", str(cluster.servers[0].pid),
        ],
        stderr=subprocess.PIPE,
    )
    assert b"attached" in tracer.stderr.readline()
    report = run_load(group, duration=1, warmup=0)["groups"]["shop"]
    wait_until_archived(cluster)
    tracer.terminate()
    tracer.communicate()

    calls = re.findall(r"(\w+)\(\d+<([^>]*)>", trace_path.read_text())
    synced_paths = [path for name, path in calls if name != "pwrite64"]
    wal_write_count = sum(name == "pwrite64" and "/wal/" in path for name, path in calls)
    commit_count = sum(entry["acknowledged_commits"] for entry in report["databases"].values())
    # The server records the creation of the accounts once, up to 5 s later.
    data_directory = cluster.servers[0].data_directory
    for path in (data_directory / "directory_revision.tmp", data_directory):
        if str(path) in synced_paths:
            synced_paths.remove(str(path))
    # The archive gets objects for the server, and none for an account or a database.
    archive_prefix = str(cluster.directory / "archive")
    assert [path for path in synced_paths if path.startswith(f"{archive_prefix}/accounts")] == []
    synced_paths = [path for path in synced_paths if not path.startswith(archive_prefix)]
    assert [path for path in synced_paths if "/wal" not in path] == []
    assert 0 < len(synced_paths) <= wal_write_count
    assert len(synced_paths) < commit_count


def test_load_generator_detects_a_write_that_no_client_made(cluster):
    group = prepare_group(cluster, "tampered", rate=100)
    statement = "UPDATE tampered0_d0.t0 SET total = total + 1 WHERE id = 1"
    tamper = shlex.join([
        "mariadb", "--no-defaults", "--host=127.0.0.1", f"--port={cluster.servers[0].sql_port}",
        "--user=tampered0", f"--password={PASSWORD}", "--execute", statement,
    ])
    with pytest.raises(LoadError, match=r"tampered0_d0\.t0: rows="):
        run_load(group, event_commands=[tamper], event_count=1, event_interval=0.1, duration=0)
