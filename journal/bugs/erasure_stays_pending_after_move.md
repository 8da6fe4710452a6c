# An erasure stayed pending after a move

- Status: fixed
- Kind: promise
- Reproducer: `erasure_stays_pending_after_move.py`
- Found by: the independent check of `7646b781` and its successors
- Symptom: If an account moved just after `log discard --archive`, a pack kept erased commits for up to `archive.pack_age`. All later erasures on that server stayed pending too.
- Cause: A pack entry with commits from after the snapshot needs a segment first, and the former owner requested segments only of its own accounts. One flag covered all its erasures.
- Fix: The request reaches another owner through the `repair-` marker, as after a lost pack. Each erasure completes by itself.
- Test: `tests/integration/test_archive_damage.py::test_erasure_gets_segments_from_the_next_owner`
- Cost: One more marker per upload interval and account, until the segment exists.
