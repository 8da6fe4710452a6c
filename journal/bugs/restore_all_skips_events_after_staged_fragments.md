# `restore --all` skipped events if the archive ended in a transaction's fragments

- Status: fixed
- Kind: promise
- Reproducer: `restore_all_skips_events_after_staged_fragments.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: A restore of the latest state dropped an overdue one-time event without running it.
- Cause: The last commit was not the chain's last record, which counted as an earlier point.
- Fix: A restore is to an earlier point only if the archive has a record after its target time.
- Test: `tests/integration/test_restore_all.py::test_uncommitted_fragments_do_not_end_an_event`
- Cost: None.
