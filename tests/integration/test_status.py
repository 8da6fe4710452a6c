"""`status --check` fails for as long as an account lacks a copy."""

import json
import select

import pytest

from harness import wait_until


@pytest.mark.parametrize("role", ["server", "standby"])
def test_check_fails_from_the_moment_that_a_server_hangs(make_cluster, role):
    cluster = make_cluster(server_count=2)
    account = cluster.create_account()

    def check_status():
        result = cluster.run("status", "--check", "--json", check=False)
        return result.returncode, len(json.loads(result.stdout)["degraded_accounts"])

    wait_until(lambda: check_status() == (0, 0))
    server = cluster.get_server(account.get_status()[role])
    server.pause()
    assert check_status() == (1, 1)  # This one starts before the failure is detected.
    assert check_status() == (1, 1)
    server.resume()
    wait_until(lambda: check_status() == (0, 0))


def test_drain_without_a_server_for_the_third_copy_says_why(make_cluster):
    cluster = make_cluster(server_count=3)
    account = cluster.create_account(server="s0")
    cluster.run("account", "placement", account.name, "--copies", 3)
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0)
    drain = cluster.spawn("drain", "s2")
    assert select.select([drain.stderr], [], [], 60)[0], "the drain printed no warning"
    assert f"1 remain; {account.name}: the other servers are" in drain.stderr.readline()
