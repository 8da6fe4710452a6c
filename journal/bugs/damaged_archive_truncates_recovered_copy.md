# A damaged archive object made `account recover` discard commits that it had already fetched

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the independent check of `a941dd5d`, which caused it. No release has it.
- Symptom: A former witness supplied 20 rows, and the recovery kept 3. It reported a loss. Without an archive it kept all 20.
- Cause: To fill a gap from the archive, `extend_copy` first truncated the copy to its committed sequence, which fetched logs do not advance. A later read then failed.
- Fix: It continues from the copy's head if the archive has that hash. It truncates only a tail that does not lead to the target.
- Test: `tests/faults/test_recovery_from_archive.py`
- Cost: None
