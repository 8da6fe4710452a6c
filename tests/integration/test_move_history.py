"""Moves whose change logs follow the switch."""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

ROW_COUNT = 200
ROW_BYTES = 100_000


def create_large_account(cluster):
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.files (id INT PRIMARY KEY, body LONGBLOB)",
        *(f"INSERT INTO shop.files VALUES ({index}, x'{os.urandom(ROW_BYTES).hex()}')"
          for index in range(ROW_COUNT)),
    )
    return account


def list_problems(cluster):
    return [account["problem"] for account in cluster.run_json("status")["degraded_accounts"]]


def test_move_switches_after_the_tables_and_returns_after_the_history(make_cluster):
    cluster = make_cluster(server_count=2, copies=1)
    account = create_large_account(cluster)
    move = account.move_to("s1")
    cluster.servers[0].kill()
    assert move["bytes_before_switch"] < 1.1 * ROW_COUNT * ROW_BYTES
    assert move["bytes_copied"] > 2 * ROW_COUNT * ROW_BYTES
    assert move["is_history_complete"] and move["switch_ms"] < move["duration_ms"]
    assert account.read_change_log("shop", "--to", 3)[-1]["changes"][0]["after"]["id"] == "0"
    account.verify()


def test_drain_returns_only_when_the_history_has_left_the_server(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings={"moves.transfer_rate": "16MiB"})
    account = create_large_account(cluster)
    cluster.run_json("drain", "s0")
    cluster.servers[0].kill()
    account.verify()


def test_drain_prints_why_a_standby_has_no_replacement(make_cluster):
    cluster = make_cluster(server_count=3, copies=2)
    standby = cluster.create_account(server="s0").get_status()["standby"]
    peer = cluster.get_server("s2" if standby == "s1" else "s1")
    peer.kill()
    drain = cluster.spawn("drain", standby)
    warning = drain.stderr.readline()
    assert f"the drain is waiting: remaining_copy_count=1 account=account0: {peer.name}:" in warning
    peer.start()
    assert drain.wait() == 0


def test_move_reports_history_that_a_lost_source_still_holds(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings={"moves.transfer_rate": "6MiB"})
    account = create_large_account(cluster)
    with ThreadPoolExecutor() as executor:
        move = executor.submit(account.move_to, "s1")
        wait_until(lambda: "move completed" in cluster.servers[0].read_log())
        assert cluster.run_json("status", "--check")["degraded_accounts"]
        cluster.servers[0].kill()
    assert move.result()["state"] == "completed" and not move.result()["is_history_complete"]
    assert "has not arrived" in move.result()["detail"]
    assert account.execute("SELECT COUNT(*) FROM shop.files") == [(ROW_COUNT,)]
    assert list_problems(cluster) == ["missing_history"]
    check = cluster.run("status", "--check", check=False)
    assert check.returncode == 1 and "lack history" in check.stderr
    cluster.servers[0].start()
    wait_until(lambda: not list_problems(cluster))
    account.verify()
