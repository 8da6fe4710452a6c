# An erasure discarded the standby's unarchived commits

- Status: fixed
- Kind: loss
- Reproducer: `erasure_on_standby_discards_unarchived_commits.py`
- Found by: the independent check of `7646b781` and its successors
- Symptom: A move or failover just after `log discard --archive` of a busy account left a permanent gap in the archive, after the erasure's snapshot.
- Cause: Only the owner kept the commits that the archive lacked. As the next owner, the standby could not upload them.
- Fix: The command passes the owner's archived sequence to the standby, which pins the later commits. If a segment has both erased and unarchived commits,
  the first round seals it. In a second round the owner archives the rest, and the standby removes the segment.
- Test: `tests/integration/test_archive_continuity.py::test_erasure_under_load_leaves_the_standby_its_unarchived_commits`
- Cost: The erasure of a busy account takes about 10 s longer for each standby, which waits 5 s for its own pin in each round.
  A standby of 0.4.0 ignores the new parameters, and a standby with a damaged log still discards all of it at a plain `log discard`.
