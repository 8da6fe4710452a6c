# `remove-server` accepted a stopped server whose witness log was still needed

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The standby is down, there is no archive, and a server stops with a witness log of over 16 MiB. `remove-server` succeeds without `--force` or a warning. If the owner's disk is then lost, `account recover` loses that log's commits.
- Cause: `Registry::remove_server` checked only the accounts that have a copy on the server, and not their witnesses or former witnesses.
- Fix: Without `--force`, the command reads all records, with the scan of `account recover --lost-server`, and refuses a server that one names as a witness or a former witness. An index in etcd was rejected, since release 0.4.0 would not maintain it. A [drain](drained_witness_takes_only_second_copy_away.md) already waits for such logs.
- Test: `tests/faults/test_witness_removal.py::test_server_with_a_needed_witness_log_is_not_removed` and `test_current_witness_is_removed_only_with_force`
- Cost: The command's duration grows with the number of accounts: 15 and 17 s for a million records, with one local etcd member on a loaded machine. The predecessor and renamed accounts [followed later](remove_server_forgets_predecessor.md).
