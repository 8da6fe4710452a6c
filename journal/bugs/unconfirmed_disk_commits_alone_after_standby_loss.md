# An owner on an unconfirmed disk committed alone after its standby failed

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: After `account placement --copies 1` and a failure of the standby, acknowledged commits existed only under the mount point of a missing volume. The account stopped once the volume was mounted.
- Cause: [The rule that keeps the standby](single_copy_account_lacks_protections.md) raised the copy count only for the choice of replicas. The witness logic used the configured count, and so named no witness.
- Fix: Both use `RoleMachine::get_required_copy_count()`. If no witness is available, `replication.allow_commits_alone` applies, as with two copies; no test covers that case.
- Test: `tests/integration/test_directory_conflicts.py::test_owner_on_an_unconfirmed_disk_gets_a_witness`
- Cost: Until its disk is confirmed, such an account has the commit latency of two copies also while its standby is down.
