# Erased history returned after a crash

- Status: fixed
- Kind: security
- Reproducer: `erased_history_returns_after_crash.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After `log discard --archive` and a SIGKILL before the next checkpoint, `restore --to-sequence` recreated a deleted row, and a move copied the erased commits into new change logs.
- Cause: The discard removed the segments, but the durable checkpoint still led to those commits in the WAL or a shared file. Recovery put them back into the copy's queue, which streams prefer to the change logs.
- Fix: `log discard` runs a checkpoint on each server whose copy it has discarded, and fails if that fails.
- Test: `tests/integration/test_archived_history.py::test_erasure_survives_a_crash`
- Cost: One unpaced checkpoint for each copy. The bytes stay, unreadable by any command, in a shared file for up to 10 minutes and in a WAL segment until its reuse.
