"""Administration commands beside each other, beside clients, and with unsafe input."""

import json
import re
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from faults.admin import wait_until_healthy
from harness import CommandError, query_rows, run_tenantdb
from harness.admin_port import make_tls_context, send_request

NOT_OWNER_STATUS = 421


def test_concurrent_limit_changes_all_take_effect(account):
    command = ["account", "limits", account.name]
    for value in range(1000, 1020):
        processes = [account.cluster.spawn(*command, option, value)
                     for option in ["--connections", "--commit-rate", "--storage"]]
        assert [process.wait() for process in processes] == [0, 0, 0]
        limits = account.cluster.run_json(*command)
        keys = ["connections", "commits_per_second", "storage_bytes"]
        assert [limits[key] for key in keys] == [value] * 3


def test_empty_password_is_refused(cluster):
    with pytest.raises(CommandError, match="--password is empty"):
        cluster.run("account", "create", "unprotected", "--password", "")
    with pytest.raises(CommandError, match="--password is empty"):
        cluster.run("restore", "unprotected", "--from-account", "any", "--password", "")


@pytest.mark.parametrize("setting, message", [
    ("storage.wal_segment_size=10MB", "not a multiple"),
    ("sql.socket=/" + "a" * 120, "sql.socket"),
    ("metrics.listen=127.0.0.1:{port}", "two `listen` settings"),
], ids=["segment", "socket", "address"])
def test_check_refuses_settings_that_stop_the_start(cluster, setting, message):
    server = cluster.servers[0]
    with pytest.raises(CommandError, match=message):
        run_tenantdb("server", "--config", server.configuration_path, "--check",
                     "--set", setting.format(port=server.sql_port))


def test_log_show_escapes_surrogates(account):
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t (a TEXT CHARSET utf8mb4)",
                    "INSERT INTO shop.t VALUES (x'EDA0BDEDB880ED959C'), (x'EDA0BD41'), (x'EDB880')")
    changes = account.read_change_log("shop")[-1]["changes"]
    assert [change["after"]["a"] for change in changes] == ["😀한", "\ud83dA", "\ude00"]
    assert "한" in account.cluster.run("log", "show", f"{account.name}/shop").stdout


def test_replaced_owner_answers_no_command_from_its_old_state(make_cluster):
    cluster = make_cluster(server_count=2)
    owner, standby = cluster.servers
    account = cluster.create_account(server=owner.name)
    account.execute("CREATE DATABASE shop")
    wait_until_healthy(cluster.directory)
    context = make_tls_context(cluster.directory / "certificates")
    owner.pause()
    with account.connect("shop", standby.name) as connection:
        query_rows(connection, "CREATE TABLE t (a INT)")
    others = [standby, *cluster.etcd_members]
    for member in others:
        member.pause()
    owner.resume()
    with ThreadPoolExecutor() as executor:
        response = executor.submit(
            send_request, owner.get_port("admin.listen"), context, "/v1/log/find",
            json.dumps({"account": account.name, "database": "shop"}))
        wait([response], timeout=1)
        for member in others:
            member.resume()
        assert response.result()[0] == NOT_OWNER_STATUS


def test_log_show_of_large_row_blocks_no_event_loop(make_cluster):
    cluster = make_cluster(server_count=1)
    account = cluster.create_account()
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.files (n INT, body LONGBLOB)",
                    "INSERT INTO shop.files VALUES (0, REPEAT('a', 48000000))",
                    "UPDATE shop.files SET n = 1")
    log_length = len(cluster.servers[0].read_log())
    assert len(cluster.run("log", "show", f"{account.name}/shop", "--json").stdout) > 80_000_000
    log = cluster.servers[0].read_log()[log_length:]
    cpu_times_ms = re.findall(r"long event loop iteration: .*cpu_ms=([\d.]+)", log)
    assert max(map(float, cpu_times_ms), default=0) < 300


def test_revocation_keeps_the_other_authoritys_list(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    for directory in [old, new]:
        run_tenantdb("certificate", "create-authority", "--directory", directory)
    run_tenantdb("certificate", "issue", "web", "--role=gateway", "--directory", old)
    (old / "authority.pem").write_text(
        "".join((directory / "authority.pem").read_text() for directory in [new, old]))
    old_list, new_list = [(directory / "revoked.pem").read_text() for directory in [old, new]]
    for lists in [old_list + new_list, new_list + old_list]:
        (old / "revoked.pem").write_text(lists)
        run_tenantdb("certificate", "revoke", "web", "--directory", old)
        text = (old / "revoked.pem").read_text()
        assert text.count("BEGIN X509 CRL") == 2 and new_list in text and old_list not in text
