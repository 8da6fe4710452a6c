# A standby that had never opened could not serve on a completely full disk

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`, by reading
- Symptom: After a takeover by a server without a free inode, the account's reads failed.
- Cause: A closed copy whose commits are all deferred has no directory, and opening it created one.
- Fix: Opening tolerates a full disk, and the first flush or fragment creates the directory.
- Test: `tests/integration/test_disk_faults.py::test_copy_without_a_directory_serves_on_a_completely_full_disk`
- Cost: None.
