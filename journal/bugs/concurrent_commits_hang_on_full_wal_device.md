# Concurrent large commits hung the server when the WAL's device was full

- Status: fixed
- Kind: hang
- Reproducer: `tests/integration/test_small_disks.py`
- Found by: a review of the code
- Symptom: 24 commits of 200 kB at once, on a device with room for three segments of 1 MiB, got no reply.
- Cause: Commits waited only once a segment could not be created. One batch could already exceed the existing segments,
  and the checkpoint that recycles them waits for that batch.
- Fix: Each commit, fragment and replicated batch reserves room, in existing segments or in free space, before it is
  sequenced. Without room it asks for a segment, and fails after 10 s. Counting only existing segments also throttled
  replicas on slow disks, and failed `ProgressTest.MoveFailsIfItsProbesStaySlow`. Another writer could still
  [take the free space](wal_space_is_taken_after_its_reservation.md) between that check and the segment's creation.
- Test: `tests/integration/test_small_disks.py::test_concurrent_commits_exceed_the_room_on_a_full_wal_device`
- Cost: Four updates of a shared counter for each commit at most; not measured.
