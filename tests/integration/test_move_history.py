"""Without an archive, a move copies the change logs before its switch."""

import os

from harness import NO_ARCHIVE, wait_until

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


def test_move_switches_after_the_history(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=NO_ARCHIVE)
    account = create_large_account(cluster)
    move = account.move_to("s1")
    cluster.servers[0].kill()
    assert move["bytes_before_switch"] == move["bytes_copied"] > 2 * ROW_COUNT * ROW_BYTES
    assert move["is_history_complete"] and move["switch_ms"] == move["duration_ms"]
    assert account.read_change_log("shop", "--to", 3)[-1]["changes"][0]["after"]["id"] == "0"
    account.verify()


def test_drain_returns_only_when_the_history_has_left_the_server(make_cluster):
    settings = NO_ARCHIVE | {"moves.transfer_rate": "16MiB"}
    cluster = make_cluster(server_count=2, copies=1, settings=settings)
    account = create_large_account(cluster)
    cluster.run_json("drain", "s0")
    cluster.servers[0].kill()
    account.verify()


def test_history_survives_the_loss_of_the_source_at_the_switch(make_cluster):
    settings = NO_ARCHIVE | {"moves.transfer_rate": "6MiB"}
    cluster = make_cluster(server_count=2, copies=1, settings=settings)
    account = create_large_account(cluster)
    cluster.spawn("move", account.name, "--to", "s1")
    wait_until(lambda: "move completed" in cluster.servers[0].read_log())
    cluster.servers[0].kill()
    assert account.execute("SELECT COUNT(*) FROM shop.files") == [(ROW_COUNT,)]
    assert account.move_to("s1")["is_history_complete"]
    assert list_problems(cluster) == []
    account.verify()
