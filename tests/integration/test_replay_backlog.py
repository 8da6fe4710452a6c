"""What a standby has yet to replay, which delays its takeover."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from harness.admin_port import make_tls_context, send_request

ROW_COUNT = 20_000
MIN_COMMIT_BYTES = 16 * ROW_COUNT


def get_applied_sequence(cluster, server):
    context = make_tls_context(cluster.directory / "certificates")
    _, body = send_request(server.get_port("admin.listen"), context, "/v1/copies/list", "{}\n")
    return json.loads(body)["copies"][0]["sequence"]


def test_standby_returns_only_with_a_short_backlog(make_cluster):
    cluster = make_cluster(server_count=2)
    account, (owner, standby) = cluster.create_account(server="s0"), cluster.servers
    account.execute("CREATE DATABASE d")
    standby.kill()

    def update_table(table):
        values = ",".join(f"({index}, 0)" for index in range(ROW_COUNT))
        account.execute(
            f"CREATE TABLE d.{table} (id INT PRIMARY KEY, amount INT)",
            f"INSERT INTO d.{table} VALUES {values}",
            *[f"UPDATE d.{table} SET amount = amount + 1"] * 75,
        )

    with ThreadPoolExecutor() as executor:
        list(executor.map(update_table, "abcd"))
    standby.start()
    wait_until(lambda: cluster.run_json("account", "show", account.name, "--placement")["standby"])
    standby_sequence = get_applied_sequence(cluster, standby)
    assert get_applied_sequence(cluster, owner) - standby_sequence <= (32 << 20) / MIN_COMMIT_BYTES
