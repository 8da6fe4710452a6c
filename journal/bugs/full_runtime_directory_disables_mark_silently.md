# A full runtime directory disabled the detection of a disk image without a message

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check
- Symptom: If `/run` was full at the first start, the server recorded no end of the WAL there, and logged nothing. A recent disk image then started without the later commits.
- Cause: tmpfs creates the empty file, and `LocalStore::write_runtime_mark()` ignored every error.
- Fix: The first failure logs a warning, and each batch retries. This fixes only the missing message: while the directory is full, [a recent image is not detected](known_recent_disk_image_is_not_detected.md), which stays open. No fix was attempted for that. Also, the gateway's systemd unit now has `RuntimeDirectoryPreserve=yes`, because its stop would remove the directory that it shares with a server; that was not tested under systemd.
- Test: `tests/integration/test_disk_faults.py::test_missing_runtime_mark_is_reported`
- Cost: none
