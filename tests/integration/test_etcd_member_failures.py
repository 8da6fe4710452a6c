"""One of three etcd members is down or hung."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import CommandError, query_value, wait_until
from harness.etcd_client import run_etcd_client


def read_command(member):
    return Path(f"/proc/{member.pid}/cmdline").read_text().rstrip("\0").split("\0")


def check_members(cluster):
    result = cluster.run("status", "--check", "--json", check=False)
    return result.returncode, json.loads(result.stdout or "{}").get("unavailable_etcd_members")


@pytest.mark.parametrize("fault, repair", [("kill", "start"), ("pause", "resume")])
def test_server_restarts_without_each_member(make_cluster, fault, repair):
    cluster = make_cluster(server_count=1, etcd_member_count=3)
    account = cluster.create_account()
    for member in cluster.etcd_members:
        getattr(member, fault)()
        wait_until(account.get_owner, "etcd has a leader", ignored=(CommandError,))
        cluster.servers[0].restart()
        with account.connect(server="s0") as connection:
            assert query_value(connection, "SELECT 1") == 1
        getattr(member, repair)()


@pytest.mark.parametrize("fault, repair", [("kill", "start"), ("pause", "resume")])
def test_unavailable_member_is_reported(make_cluster, fault, repair):
    cluster = make_cluster(server_count=1, etcd_member_count=3)
    server = cluster.servers[0]

    def count_unavailable_members():
        return server.read_metrics()["tenantdb_directory_members_unavailable"]

    wait_until(lambda: check_members(cluster) == (0, []))
    getattr(cluster.etcd_members[2], fault)()
    endpoint = server.get_setting("directory.endpoints")[2]
    wait_until(lambda: check_members(cluster) == (1, [endpoint]))
    assert f"Unavailable etcd members: {endpoint}" in cluster.run("status").stdout
    wait_until(lambda: count_unavailable_members() == 1, timeout=60)
    getattr(cluster.etcd_members[2], repair)()
    wait_until(lambda: check_members(cluster) == (0, []))
    wait_until(lambda: count_unavailable_members() == 0, timeout=60)


def test_documented_replacement_of_a_member(make_cluster):
    cluster = make_cluster(server_count=2, etcd_member_count=3)
    account = cluster.create_account(server="s0")
    member = cluster.etcd_members[2]
    command = read_command(member)
    member.kill()
    shutil.rmtree(member.directory / "data")

    def run_member_command(*arguments):
        def run_once():
            result = run_etcd_client(cluster, "operator", "etcdctl", "member", *arguments)
            return result.returncode == 0 and result.stdout

        return wait_until(run_once, f"member {arguments[0]} succeeds")

    rows = [line.split(", ") for line in run_member_command("list").splitlines()]
    identifier, _, _, peer_url, *_ = next(row for row in rows if row[2] == member.name)
    run_member_command("remove", identifier)
    run_member_command("add", member.name, "--peer-urls", peer_url)
    replacement = subprocess.Popen([*command, "--initial-cluster-state=existing"])
    try:
        wait_until(lambda: check_members(cluster) == (0, []))
        cluster.etcd_members[0].kill()
        wait_until(account.get_owner, "the new majority has a leader", ignored=(CommandError,))
        cluster.run("move", account.name, "--to", "s1")
        assert account.get_owner() == "s1"
    finally:
        replacement.kill()
        replacement.wait()


def test_exceeded_quota_is_reported_until_the_documented_remedy(make_cluster):
    cluster = make_cluster(server_count=1)
    command = read_command(cluster.etcd_members[0])
    cluster.etcd_members[0].kill()
    member = subprocess.Popen([*command, "--quota-backend-bytes=2000000"])

    def run_command(*arguments):
        return run_etcd_client(cluster, "operator", "etcdctl", *arguments)

    try:
        wait_until(lambda: check_members(cluster) == (0, []))
        wait_until(lambda: "space exceeded" in run_command("put", "filler", "x" * 100_000).stderr)
        endpoints = cluster.servers[0].get_setting("directory.endpoints")
        wait_until(lambda: check_members(cluster) == (1, endpoints))
        fields = run_command("endpoint", "status", "-w", "fields").stdout
        run_command("compact", "--physical", re.search(r'"Revision" : (\d+)', fields)[1])
        run_command("defrag", "--cluster")
        run_command("alarm", "disarm")
        wait_until(lambda: check_members(cluster) == (0, []))
        cluster.create_account()
    finally:
        member.kill()
        member.wait()
