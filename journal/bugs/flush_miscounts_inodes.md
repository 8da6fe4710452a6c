# A flush counted its new files twice, and then not at all

- Status: fixed
- Kind: limit
- Reproducer: the test, in 1 of 30 runs on a busy machine
- Found by: `test_one_account_cannot_use_all_inodes`, in CI
- Symptom: The account's first refusal came anywhere from 304 to 409 files. After an early one, 20 further attempts were not refused.
- Cause: Usable inodes were a measurement, up to 100 ms old, minus the segments without a file. A flush changed the second term only at its end. A measurement during the flush
  counted the files twice, and one from before it not at all. There is also a correct early refusal: a tmpfs counts each hard link of a snapshot as an inode.
- Fix: Creating a file moves it from the pending inodes to the used ones at once. Beside a loop of snapshots, the refusal came at 262 to 355 files before, and at 259 to 304 after (12 runs each).
  The test assumed that the first refusal is at the limit. It now bounds the files from before and after the restart together, at 324; the old one accepted any number plus 20.
- Test: `LogSetTest.ASegmentCountsAsOneInodeThroughoutItsFlush`, `tests/integration/test_disk_budget.py::test_one_account_cannot_use_all_inodes`
- Cost: One lock for each new segment file.
