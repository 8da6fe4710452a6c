# `status` never listed a damaged owner

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/status_never_lists_damaged_owner.py`
- Found by: the independent check of the operator's tools
- Symptom: After `verify` had found a damaged change log, no account was degraded.
- Cause: Nothing assigned `CopyStatus::is_damaged`.
- Fix: The account controller sets it when it publishes its state.
- Test: `tests/integration/test_disk_faults.py::test_status_lists_an_owner_with_a_damaged_change_log`
- Cost: None.
