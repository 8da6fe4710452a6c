"""The command line interface: help, errors, accounts, listings and the local launcher."""

import json
import os
import pty
import re
import signal
import socket
import subprocess
from pathlib import Path
from typing import Callable

import pymysql
import pytest

from harness import Account, Cluster, query_value, run_tenantdb, wait_until
from harness.commands import make_command

MakeCluster = Callable[..., Cluster]


def list_commands(*path: str) -> list[tuple[str, ...]]:
    text = run_tenantdb(*path, "--help").stdout
    assert f"Usage: {' '.join(('tenantdb', *path))}" in text
    names = re.findall(r"^  (\S+)", text.partition("Subcommands:")[2], re.MULTILINE)
    return [command for name in names for command in list_commands(*path, name)] or [path]


def get_states(cluster: Cluster) -> list[str]:
    return [server["state"] for server in cluster.run_json("status")["servers"]]


def test_every_command_has_help_and_documentation() -> None:
    manual = (Path(__file__).parents[2] / "docs/cli.md").read_text()
    commands = [" ".join(command) for command in list_commands()]
    assert "cluster start-server" in commands
    assert [command for command in commands if f"`{command}" not in manual] == []


def test_version() -> None:
    assert re.fullmatch(r"tenantdb \d+\.\d+\.\d+\n", run_tenantdb("--version").stdout)


@pytest.mark.parametrize("line, expected", [
    ("acc", "account"), ("--cluster x account cr", "create"), ("move a --t", "--to"),
])
def test_completion(line: str, expected: str) -> None:
    script = run_tenantdb("completion").stdout + f"""
        COMP_WORDS=(tenantdb {line}); COMP_CWORD={len(line.split())}
        _tenantdb_complete tenantdb "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"
        echo "${{COMPREPLY[@]}}"
    """
    assert subprocess.check_output(["bash", "-c", script], text=True).strip() == expected


@pytest.mark.parametrize("arguments, exit_code, message", [
    ([], 2, "subcommand"),
    (["stauts"], 2, 'did you mean "status"'),
    (["acount", "list"], 2, 'did you mean "account"'),
    (["account", "suspnd", "a"], 2, 'did you mean "suspend"'),
    (["account", "create", "a", "--pasword=x"], 2, '"--pasword" (did you mean "--password"'),
    (["account", "xylophone"], 2, '"xylophone"; see `tenantdb account --help`'),
    (["move", "a"], 2, "--to"),
    (["log", "show", "a/b", "--from", "-1"], 2, "--from"),
    (["log", "show", "a"], 1, "ACCOUNT/DATABASE"),
    (["account", "show", "missing"], 1, "missing"),
    (["account", "drop", "missing"], 1, "missing"),
    (["account", "create", "../x"], 1, "../x"),
    (["account", "create", "a\x1b[2J"], 1, "a\\x1b[2J"),
    (["account", "create", "a", "--server", "s9"], 1, "s9"),
    (["account", "limits", "a", "--storage", "lots"], 1, "lots"),
    (["account", "recover", "a", "--server", "s0"], 1, "--accept-data-loss"),
    (["drain", "s9"], 1, "s9"),
    (["remove-server", "s0"], 1, "is running"),
    (["verify", "missing"], 1, "missing"),
])
def test_errors_name_their_cause(
    cluster: Cluster, arguments: list[str], exit_code: int, message: str
) -> None:
    result = cluster.run(*arguments, check=False)
    assert (result.returncode, result.stdout) == (exit_code, "")
    assert message in result.stderr
    result = cluster.run(*arguments, "--json", check=False)
    assert (result.returncode, result.stdout) == (exit_code, "")
    error = json.loads(result.stderr)["error"]
    assert message in error["message"].replace("\x1b", "\\x1b") and error["code"] != "internal"


def test_cluster_comes_from_the_environment(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("TENANTDB_CLUSTER", raising=False)
    assert "TENANTDB_CLUSTER" in run_tenantdb("status", check=False).stderr
    monkeypatch.setenv("TENANTDB_CLUSTER", str(cluster.directory))
    servers = json.loads(run_tenantdb("--json", "status").stdout)["servers"]
    assert [
        (server["name"], server["pid"], server["sql_address"], server["data_directory"])
        for server in servers
    ] == [
        (f"s{index}", server.pid, f"127.0.0.1:{cluster.base_port + index}",
         str(server.data_directory))
        for index, server in enumerate(cluster.servers)
    ]


@pytest.mark.parametrize("index, text", enumerate(["p w", "p w\n", "\ufeffp w\r\n"]))
def test_password_on_standard_input(cluster: Cluster, index: int, text: str) -> None:
    cluster.run("account", "create", f"piped{index}", stdin=text)
    assert Account(cluster, f"piped{index}", "p w").execute("SELECT 1") == [(1,)]


def test_missing_password_is_generated(cluster: Cluster) -> None:
    password = cluster.run_json("account", "create", "generated")["password"]
    assert Account(cluster, "generated", password).execute("SELECT 1") == [(1,)]
    with pytest.raises(pymysql.OperationalError, match="Access denied"):
        Account(cluster, "generated", "").connect()


def test_account_lifecycle(cluster: Cluster, account: Account) -> None:
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)")
    status = account.get_status()
    assert (status["name"], status["server"]) == (account.name, "s0")
    assert status["standby"] in ("s1", "s2")
    (database,) = status["databases"]
    assert (database["name"], database["position"]) == ("shop", 2)
    assert database["checksum"] in cluster.run("account", "show", account.name).stdout
    assert cluster.run("account", "create", account.name, check=False).returncode == 1

    cluster.run("account", "drop", account.name)
    assert account.name not in cluster.run("account", "list").stdout.split()
    assert cluster.create_account(account.name).get_status()["databases"] == []


def test_listing_is_paged(cluster: Cluster) -> None:
    for index in range(5):
        cluster.create_account(f"paged{index}", "s1")
    for filters in ([], ["--server", "s1"]):
        expected = cluster.run_json("account", "list", *filters)["accounts"]
        names, after = [], ""
        while after is not None:
            page = cluster.run_json("account", "list", *filters, "--limit", 2, "--after", after)
            assert 1 <= len(page["accounts"]) <= 2
            names += [account["name"] for account in page["accounts"]]
            after = page["next_after"]
        assert names == sorted(account["name"] for account in expected)
        assert "paged4" in names


def test_move_shows_progress_only_on_a_terminal(cluster: Cluster, account: Account) -> None:
    piped = cluster.run("move", account.name, "--to", "s1", "--json")
    assert piped.stderr == ""
    assert {"state", "write_pause_ms", "duration_ms", "bytes_copied"} <= set(
        json.loads(piped.stdout)
    )
    controller, terminal = pty.openpty()
    with os.fdopen(controller, "rb", buffering=0) as screen, os.fdopen(terminal) as stderr:
        command = make_command("--cluster", cluster.directory, "move", account.name, "--to", "s2")
        subprocess.run(command, stderr=stderr, check=True)
        assert b"% " in screen.read(65536)
    assert account.get_owner() == "s2"


def test_status_and_down_with_killed_and_paused_servers(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(copies=1)
    accounts = [cluster.create_account(f"on{index}", f"s{index}") for index in range(3)]
    accounts[2].execute("CREATE DATABASE kept")
    cluster.servers[1].kill()
    cluster.servers[2].pause()
    status = cluster.run_json("status")
    assert [server["state"] for server in status["servers"]] == ["ready", "down", "unresponsive"]
    assert [(entry["name"], entry["problem"]) for entry in status["degraded_accounts"]] == [
        ("on1", "not_serving"), ("on2", "not_serving")
    ]
    assert cluster.run_json("account", "create", "placed")["server"] == "s0"

    cluster.stop()
    assert not any(member.is_running() for member in [*cluster.servers, *cluster.etcd_members])
    cluster.start()
    assert get_states(cluster) == ["ready"] * 3
    assert [entry["name"] for entry in accounts[2].get_status()["databases"]] == ["kept"]


def test_foreground_cluster_stops_on_interrupt(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(start=False, server_count=1)
    launcher = cluster.spawn("cluster", "up", "--data-dir", cluster.directory)
    assert "ready" in launcher.stderr.readline()
    with cluster.create_account().connect() as connection:
        assert query_value(connection, "SELECT 1") == 1
    launcher.send_signal(signal.SIGINT)
    assert launcher.wait() == 0
    assert not cluster.servers[0].is_running() and not cluster.etcd_members[0].is_running()


def test_occupied_port_fails_the_start_and_leaves_no_process(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(start=False, server_count=2)
    with socket.create_server(("127.0.0.1", cluster.base_port + 1)):
        result = cluster.run(
            "cluster", "up", "--data-dir", cluster.directory, "--detach", check=False
        )
    assert result.returncode == 1
    assert "s1 exited" in result.stderr and f":{cluster.base_port + 1}" in result.stderr
    assert not any(member.is_running() for member in [*cluster.servers, *cluster.etcd_members])


def test_server_that_waits_for_etcd_stops_on_sigterm(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(start=False, server_count=1)
    server = cluster.servers[0]
    cluster.spawn("cluster", "start-server", "s0", "--data-dir", cluster.directory)
    wait_until(lambda: "opened the store" in server.read_log())
    server.terminate()


def test_commands_and_moves_survive_the_loss_of_each_etcd_member(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2, etcd_member_count=3)
    account = cluster.create_account(server="s0")
    for member in cluster.etcd_members:
        member.pause()
        account.move_to("s1")
        member.kill()
        account.move_to("s0")
        cluster.create_account()
        member.start()
    cluster.etcd_members[0].kill()
    cluster.etcd_members[1].kill()
    assert "directory unavailable" in cluster.run("status", check=False).stderr


def test_list_of_names_on_standard_input_is_not_taken_as_a_password(cluster: Cluster) -> None:
    result = cluster.run("account", "create", "listed1", stdin="listed2\nlisted3\n", check=False)
    assert result.returncode != 0 and "more than one line" in result.stderr
    cluster.run("account", "create", "listed1", stdin="secret\r\n\r\n")
    Account(cluster, "listed1", "secret").connect().close()


def test_last_line_of_a_partly_read_file_is_not_taken_as_a_password(
    cluster: Cluster, tmp_path: Path
) -> None:
    names_path = tmp_path / "names"
    names_path.write_text("paired1\npaired2\n")
    command = make_command("--cluster", cluster.directory, "account", "create", "paired1")
    with names_path.open("rb", buffering=0) as names:
        names.readline()
        result = subprocess.run(command, stdin=names, capture_output=True, text=True)
    assert result.returncode != 0 and "more than one line" in result.stderr
    names_path.write_text("secret\n")
    with names_path.open("rb") as password:
        subprocess.run(command, stdin=password, capture_output=True, check=True)
    Account(cluster, "paired1", "secret").connect().close()


def test_list_of_moves_fails_if_a_server_is_silent(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2)
    cluster.get_server("s1").kill()
    result = cluster.run("moves", "list", "--json", check=False)
    assert (result.returncode, json.loads(result.stdout)) == (1, {"moves": []})
    error = json.loads(result.stderr)["error"]
    assert error["code"] == "unavailable" and "s1" in error["message"]
