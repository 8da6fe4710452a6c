"""How servers notice that a peer is dead, paused or slow."""

import os
from pathlib import Path

from harness import query_rows, wait_until
from harness.background import run_in_background
from harness.commands import get_build_directory


def test_paused_gateway_loses_its_locks(make_cluster):
    cluster = make_cluster(server_count=1, gateway_count=1)
    account = cluster.create_account()
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.stock (id INT PRIMARY KEY, amount INT)",
        "INSERT INTO shop.stock VALUES (1, 10)",
    )
    holder = account.connect("shop", server="g0")
    for statement in ["DO GET_LOCK('import', 0)", "BEGIN", "UPDATE stock SET amount = 0"]:
        query_rows(holder, statement)
    cluster.get_member("g0").pause()
    assert account.execute(
        "SET innodb_lock_wait_timeout = 20", "UPDATE shop.stock SET amount = amount + 1",
        "SELECT amount, GET_LOCK('import', 20) FROM shop.stock",
    ) == [(11, 1)]


def restart_with_slow_syncs(server, monkeypatch, flag_path, delay_ms=600, jitter_ms=0):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "libtenantdb-slow-sync.so"))
        patch.setenv("SLOW_SYNC_FILE", str(flag_path))
        patch.setenv("SLOW_SYNC_MICROSECONDS", str(delay_ms * 1000))
        patch.setenv("SLOW_SYNC_JITTER_MICROSECONDS", str(jitter_ms * 1000))
        server.restart()


def test_move_of_a_busy_account_to_a_slow_disk_ends(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster(server_count=2, copies=1)
    restart_with_slow_syncs(cluster.get_server("s1"), monkeypatch, tmp_path / "slow", 300, 500)
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.files (body BLOB)")

    def insert_rows(stop_event):
        with account.connect("shop") as connection:
            while not stop_event.wait(0.02):
                query_rows(connection, f"INSERT INTO files VALUES (x'{os.urandom(5000).hex()}')")

    (tmp_path / "slow").touch()
    with run_in_background(*[insert_rows] * 4):
        move = cluster.spawn("move", account.name, "--to", "s1")
        _, message = move.communicate(timeout=180)
    owner = cluster.run_json("account", "show", account.name, "--placement")["server"]
    assert owner == "s1" if move.returncode == 0 else owner == "s0" and "no progress" in message


def test_account_leaves_a_slow_disk_and_status_says_why(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster()
    restart_with_slow_syncs(cluster.get_server("s0"), monkeypatch, tmp_path / "slow")
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.orders (id SERIAL)")
    (tmp_path / "slow").touch()
    with account.connect("shop") as connection:
        def has_left():
            query_rows(connection, "INSERT INTO orders VALUES ()")
            placement = cluster.run_json("account", "show", account.name, "--placement")
            return {placement["server"], placement["standby"]} == {"s1", "s2"}

        wait_until(has_left)
    assert "s0 gives up its accounts: the disk is slower" in cluster.run("status").stdout


def test_memory_holder_keeps_no_file_and_ends_with_its_server(make_cluster):
    server = make_cluster(server_count=1).servers[0]
    (holder_pid,) = Path(f"/proc/{server.pid}/task/{server.pid}/children").read_text().split()
    descriptors = Path(f"/proc/{holder_pid}/fd")
    assert [path.readlink().name[:5] for path in descriptors.iterdir()] == ["pipe:"]
    server.kill()
    wait_until(lambda: not (descriptors / "0").exists(), ignored=(OSError,))
