# An erasure succeeded while a reader kept the history

- Status: fixed
- Kind: promise
- Reproducer: `erasure_succeeds_while_reader_keeps_history.py`
- Found by: the independent check of `7646b781` and its successors
- Symptom: `log discard --archive` exited with 0 during a `log show` or `verify`, and the erased history stayed readable.
- Cause: A discard gives up on pinned segments after 5 s, and the command counted every copy that answered as erased.
- Fix: Each copy reports whether it still has a commit from before the erasure. If one does after the second round, the command fails and names its server.
- Test: `tests/integration/test_archived_history.py::test_erasure_fails_while_a_reader_keeps_the_history`
- Cost: The operator must repeat the command after the reader has ended. A server of 0.4.0 does not report it, and counts as erased.
