"""A command counts as a client when the servers of an idle account postpone its role changes."""

import pytest

from harness import NO_ARCHIVE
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
