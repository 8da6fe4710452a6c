"""The audit log, the viewer role, usage, the slow log, lock holders and the HTTP API."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import toml

from harness import (
    Account, Cluster, CommandError, query_rows, query_value, run_tenantdb, wait_until)
from harness.writers import create_counter_account


def issue_certificate(cluster: Cluster, name: str, role: str) -> None:
    cluster.run("certificate", "issue", name, "--role", role,
                "--directory", cluster.directory / "certificates")


def test_audit_log_has_operator_address_and_parameters_but_no_password(make_cluster):
    cluster = make_cluster(server_count=2)
    account = cluster.create_account("shop", "s0", password="first-secret")
    cluster.run("account", "limits", "shop")
    cluster.run("account", "limits", "shop", "--storage", "1GiB")
    account.move_to("s1")
    cluster.run("account", "password", "shop", "--password", "second-secret")
    cluster.servers[0].restart()
    entries = cluster.run_json("audit", "list", "--since", "1h")["entries"]
    assert [(entry["operation"], entry["server"], entry["parameters"]) for entry in entries] == [
        ("account/create", "s0", {"password": "(hidden)", "namespace": ""}),
        ("account/limits", "s0", {"storage_bytes": 1 << 30}),
        ("move/start", "s0", {"destination": "s1"}),
        ("account/password", "s1", {"login": "shop", "password": "(hidden)"}),
    ]
    for entry in entries:
        assert (entry["operator"], entry["account"], entry["result"]) == ("operator", "shop", "ok")
        assert entry["address"].startswith("127.0.0.1:")
    assert "secret" not in cluster.format_logs(1000)
    for arguments in (["--since", entries[-1]["time"]], ["--limit", 1]):
        assert cluster.run_json("audit", "list", *arguments)["entries"] == entries[-1:]
    assert cluster.run_json("audit", "list", "--account", "sho")["entries"] == []
    with pytest.raises(CommandError, match="--since takes"):
        cluster.run("audit", "list", "--since", "yesterday")
    cluster.servers[0].kill()
    result = cluster.run("audit", "list", check=False)
    assert result.returncode == 1 and "account/password" in result.stdout and "s0" in result.stderr


def test_viewer_reads_but_changes_nothing_and_sees_no_rows(make_cluster, tmp_path):
    cluster = make_cluster(server_count=2)
    name = create_counter_account(cluster, "s0").name
    issue_certificate(cluster, "support1", "viewer")
    directory = cluster.directory / "certificates"
    (tmp_path / "cluster.toml").write_text(toml.dumps({
        "directory": {"servers": [server.get_setting("rpc.listen") for server in cluster.servers]},
        "tls": {"authority": f"{directory}/authority.pem",
                "certificate": f"{directory}/support1.pem",
                "private_key": f"{directory}/support1.key"}}))
    for command in ["status", "top", "moves list", "audit list", "account list", "archive status",
                    "rebalance --dry-run", "rebalance --auto show", *(
                        f"account {verb} {name}" for verb in
                        ["show", "limits", "sessions", "usage", "slow-log", "placement"])]:
        run_tenantdb("--cluster", tmp_path, *command.split())
    for command in [f"account drop {name}", f"account limits {name} --cpu default", "cordon s0",
                    f"move {name} --to s1", f"log show {name}/site", "rebalance --auto on",
                    f"snapshot create {name} --output {tmp_path}/snapshot", "account create other"]:
        with pytest.raises(CommandError, match="role=viewer"):
            run_tenantdb("--cluster", tmp_path, *command.split())
    cluster.servers[1].kill()
    with pytest.raises(CommandError):
        run_tenantdb("--cluster", tmp_path, "remove-server", "s1", "--force")
    assert len(cluster.run_json("status")["servers"]) == 2
    last_entry = cluster.run("audit", "list", "--json", check=False).stdout
    assert json.loads(last_entry)["entries"][-1]["operator"] == "support1"


def test_usage_and_slow_log_follow_the_account(make_cluster):
    cluster = make_cluster(server_count=2, settings={"sql.slow_query_threshold": "200ms"})
    account, idle_account = (create_counter_account(cluster, "s0") for _ in range(2))
    statements = ["SELECT SLEEP(0.2), 'customer data' FROM counter",
                  *["DO MD5(REPEAT(RAND(), 200000))"] * 5]
    account.execute(*statements, database="site")
    account.move_to("s1")
    cluster.servers[0].terminate()
    cluster.servers[0].start()
    account.execute(statements[0], database="site")

    def read_cpu_seconds(name):
        return cluster.run_json("account", "usage", name, "--since", "1h")["cpu_seconds"]

    assert read_cpu_seconds(account.name) > 0.01
    assert "total" in cluster.run("account", "usage", idle_account.name).stdout
    with pytest.raises(CommandError, match="nobody"):
        read_cpu_seconds("nobody")
    log_path = cluster.directory / "slow.log"
    log_path.write_text(cluster.run("account", "slow-log", account.name).stdout)
    assert "customer data" not in log_path.read_text()
    report = json.loads(subprocess.run(
        ["pt-query-digest", "--no-version-check", "--output", "json", "--limit", "100%", log_path],
        capture_output=True, text=True, check=True).stdout)
    [entry] = [entry for entry in report["classes"] if "sleep" in entry["fingerprint"]]
    assert entry["query_count"] == 2
    assert float(entry["metrics"]["Query_time"]["sum"]) >= 0.4
    assert (entry["metrics"]["db"]["value"], entry["metrics"]["user"]["value"]) == (
        "site", account.name)


@pytest.mark.parametrize("holding_statement, waiting_statement", [
    ("UPDATE counter SET value = 1", "UPDATE counter SET value = 2"),
    ("SELECT * FROM counter WHERE id > 1 FOR UPDATE", "INSERT INTO counter VALUES (5, 0)"),
    ("SELECT * FROM counter", "ALTER TABLE counter ADD note TEXT"),
    ("DO GET_LOCK('job', 0)", "DO GET_LOCK('job', 60)"),
])
def test_sessions_show_who_blocks_whom(account: Account, holding_statement, waiting_statement):
    account.execute(
        "CREATE DATABASE site", "CREATE TABLE site.counter (id INT PRIMARY KEY, value INT)",
        "INSERT INTO site.counter VALUES (1, 0)")
    holder, waiter, bystander = (account.connect("site") for _ in range(3))
    holder_id, waiter_id, bystander_id = (
        query_value(link, "SELECT CONNECTION_ID()") for link in (holder, waiter, bystander))

    def list_locks():
        sessions = account.cluster.run_json("account", "sessions", account.name)["sessions"]
        return {row["id"]: (row["holds_locks"], row["blocked_by"]) for row in sessions}

    query_rows(holder, "BEGIN")
    query_rows(holder, holding_statement)
    with ThreadPoolExecutor(1) as executor, holder:
        executor.submit(query_rows, waiter, waiting_statement)
        wait_until(lambda: list_locks()[waiter_id][1] == [holder_id], timeout=20)
        assert (list_locks()[holder_id], list_locks()[bystander_id]) == ((True, []), (False, []))
        assert f"waits for {holder_id}" in account.cluster.run(
            "account", "sessions", account.name).stdout
