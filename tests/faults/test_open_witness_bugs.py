"""A witness's log is given up while it is the only second copy of acknowledged commits."""

import pytest

from faults.test_second_failure import find_missing_ids
from faults.test_witness_removal import (ROW_IDS, insert_rows, recover_without_owner,
                                         start_with_witness)
from harness import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/full_witness_log_is_deleted.md")
def test_full_witness_log_outlives_the_owner(make_cluster):
    account, standby = start_with_witness(make_cluster, {"replication.max_witness_bytes": "1MiB"})
    owner = account.cluster.get_server("s0")
    log_length = len(owner.read_log())
    insert_rows(account, row_bytes=200_000)
    wait_until(lambda: "the account has no standby" in owner.read_log()[log_length:],
               "the owner has replaced the witness")
    recover_without_owner(account, standby)
    assert not find_missing_ids(account, ROW_IDS)
