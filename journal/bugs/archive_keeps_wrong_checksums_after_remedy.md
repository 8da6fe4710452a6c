# `verify` still found a repaired mismatch in the archive

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After the documented remedy for wrong checksums, `verify` failed as before if the archive had received the history first.
- Cause: `log discard` leaves the archive alone, and `verify` replayed the dropped database's wrong commits from there.
- Fix: `verify` omits the writes of a dropped database of which the copy has no change record. It still reads those records and checks their hashes.
- Test: `tests/upgrade/test_wrong_checksums.py`, with `archive_state` "kept"
- Cost: The before images and checksums of such a database are not verified. An in-place restore that replays the wrong commits still fails.
