"""One of three etcd members is down or hung."""

import pytest

from harness import CommandError, query_value, wait_until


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
