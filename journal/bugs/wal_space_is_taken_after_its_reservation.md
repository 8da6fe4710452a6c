# Commits hung if another writer took the WAL's reserved space

- Status: fixed
- Kind: hang
- Reproducer: the test
- Found by: reading [the first fix](concurrent_commits_hang_on_full_wal_device.md)
- Symptom: A burst of commits beyond the existing segments got no reply until space returned.
- Cause: `SegmentPool::request_segment` only compared the free space with the missing segments.
- Fix: It allocates their temporary files before the commit is sequenced. The pool still fills them with zeros in the background, so a slow disk throttles no more than before.
- Test: `WalTest.ReservesOnlySpaceThatItHasAllocated`
- Cost: One `fallocate` on the commit's path for each segment that is not ready in time.
