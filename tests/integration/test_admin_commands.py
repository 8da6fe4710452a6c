"""Administration commands beside each other, beside clients, and with unsafe input."""

import re

import pytest

from harness import CommandError, run_tenantdb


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
    old_list, new_list = [(directory / "revoked.pem").read_text() for directory in [old, new]]
    for lists in [old_list + new_list, new_list + old_list]:
        (old / "revoked.pem").write_text(lists)
        run_tenantdb("certificate", "revoke", "web", "--directory", old)
        text = (old / "revoked.pem").read_text()
        assert text.count("BEGIN X509 CRL") == 2 and new_list in text and old_list not in text
