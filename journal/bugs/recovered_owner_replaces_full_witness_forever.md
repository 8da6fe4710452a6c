# A recovered owner replaced its witness forever, and never served

- Status: fixed
- Kind: hang
- Reproducer: the test
- Found by: the attempt to [keep full witness logs](full_witness_log_is_deleted.md)
- Symptom: `account recover` fetched the logs of a former witness and of the witness, which together exceeded `replication.max_witness_bytes`. The command failed with "does not serve", and clients got error 1053. The new owner named over 1,000 witnesses in about 12 s.
- Cause: The fetched records are uncommitted until the new owner's witness has them. That witness was then full, and was replaced before the owner served. Each successor received the same records.
- Fix: `RoleMachine::get_witness_state` treats a witness as full only while the owner serves.
- Test: `tests/faults/test_witness_removal.py::test_recovery_from_logs_that_together_exceed_max_witness_bytes`
- Cost: Until the owner serves, that witness's log exceeds the limit, as each of its successors did before. It [stays until the archive has it](full_witness_log_is_deleted.md).
