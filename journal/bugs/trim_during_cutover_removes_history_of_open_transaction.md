# A trim during a cutover removed history that an open transaction needed

- Status: fixed
- Kind: promise
- Reproducer: `trim_during_cutover_removes_history_of_open_transaction.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A transaction that stayed open during moves got error 1213, although no retention limit was reached.
- Cause: `HistoryOffloader::trim_copy` took its bounds, listed the archive, and then read its role. A standby that had become the owner in between published a standby's bound as the owner's.
- Fix: A trim counts as the owner's only if one ownership spans the search for its range. That bound stays valid afterwards, since later transactions have later snapshots.
- Test: `tests/integration/test_archived_history.py::test_trim_that_spans_a_cutover_keeps_the_history_of_an_open_transaction`
- Cost: None.
