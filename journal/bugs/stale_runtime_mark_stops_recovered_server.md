# An outdated runtime mark stops a server that has lost nothing since its recovery

- Status: open
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: A backup of the data directory is restored and recovered by a process that does not update the mark: release 0.4.0, or a start without `RUNTIME_DIRECTORY`. If the service then starts without a reboot, before the WAL has grown past the old mark, its accounts need a second `account recover --accept-data-loss`.
- Cause: `LocalStore::open_runtime_mark()` compares only the store's identifier and the LSN, so the mark outlives the recovery.
- Fix: None has been implemented. The checkpoint's incarnation is restored with the image, so it cannot order the mark and the recovery: in the test, both processes have incarnation 2.
  File times cannot either, since a clock step would then void a valid mark and hide lost commits. The start revision in `last_start` can, and release 0.4.0 updates it too.
  The registration would have to store it beside the mark before it writes it to the disk, and the store would ignore a mark with a lower one. Each open must first delete that value, so that a failed write leaves the mark valid.
- Test: `tests/integration/test_disk_faults.py::test_runtime_mark_does_not_outlive_a_recovery[False]`, expected to fail
- Cost: none
