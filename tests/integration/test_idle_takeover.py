"""The servers of an idle account postpone its role changes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import NO_ARCHIVE, wait_until
from harness.directory_loss import wait_until_healthy
from harness.shop import wait_for_standby

# An idle account then waits 24 s for a silent peer, and a command retries for 10 s.
SETTINGS = NO_ARCHIVE | {
    "replication.standby_timeout": "2s", "replication.lease_duration": "2200ms",
}


@pytest.mark.parametrize("paused_server, command", [
    ("s0", "account suspend"), ("s0", "verify"), ("s1", "verify"),
])
def test_command_ends_the_wait_for_a_silent_server(make_cluster, paused_server, command):
    cluster = make_cluster(server_count=2, settings=SETTINGS)
    account = cluster.create_account(server="s0")
    wait_for_standby(account)
    # A restart makes a server forget the account's last use.
    cluster.stop(force=True)
    cluster.start()
    wait_until_healthy(cluster)
    cluster.get_server(paused_server).pause()
    cluster.run(*command.split(), account.name)


# After a restart of etcd, the records may come from an old copy of its files.
@pytest.mark.parametrize("restarts_etcd", [False, True])
def test_restarted_standby_completes_paced_takeovers(make_cluster, restarts_etcd):
    account_count = 270  # A server with more than 256 stores its takeover intents.
    cluster = make_cluster(server_count=2, settings=NO_ARCHIVE)
    owner, standby = cluster.servers
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: cluster.create_account(f"site{index}", "s0"),
                          range(account_count)))

    def count_remaining_accounts():
        accounts = cluster.run_json("account", "list", "--limit", account_count)["accounts"]
        return sum(account["server"] == "s0" for account in accounts)

    wait_until_healthy(cluster)
    time.sleep(3)  # An account is in use for 2 s.
    owner.kill()
    wait_until((standby.data_directory / "takeover_intents").exists)
    standby.kill()
    if restarts_etcd:
        cluster.etcd_members[0].restart()
    remaining_count = count_remaining_accounts()
    print(f"remaining_count={remaining_count}")
    standby.start()
    if restarts_etcd:
        time.sleep(5)
        assert count_remaining_accounts() == remaining_count
    else:
        wait_until(lambda: count_remaining_accounts() == 0)
