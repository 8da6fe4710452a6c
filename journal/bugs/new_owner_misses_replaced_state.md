# A new owner missed a server's state that was being replaced

- Status: fixed
- Kind: test
- Reproducer: the test, rarely
- Found by: one failure of the test
- Symptom: After a hand-over, the new owner wrote a segment instead of continuing from the packs, so the test's missing pack lost nothing.
- Cause: Read in the code, and from the times in the log. The former owner replaced its state between the reader's listing and its read, and a missing state counts as empty.
- Fix: The reader lists and reads once more.
- Test: `tests/integration/test_archive_continuity.py::test_former_owner_attests_the_commits_of_its_missing_pack`. The race has no deterministic test.
- Cost: None.
