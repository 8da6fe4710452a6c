# `remove-server` accepts a stopped server whose witness log is still needed

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The standby is down, there is no archive, and a server stops with a witness log of over 16 MiB. `remove-server` succeeds without `--force` or a warning. If the owner's disk is then lost, `account recover` loses that log's commits.
- Cause: `Registry::remove_server` checks only the accounts that have a copy on the server, and not their witnesses or former witnesses.
- Fix: Not attempted. The command should refuse such a server without `--force`. That needs an index of witnesses in etcd, or a scan of all records. A [drain](drained_witness_takes_only_second_copy_away.md) already waits for such logs.
- Test: `tests/faults/test_open_witness_bugs.py::test_server_with_a_needed_witness_log_is_not_removed`, expected to fail
- Cost: None.
