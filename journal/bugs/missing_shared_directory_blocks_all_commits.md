# A missing `shared/` directory blocked all commits

- Status: fixed
- Kind: hang
- Reproducer: `missing_shared_directory_blocks_all_commits.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After the empty directory was removed, every checkpoint failed, the WAL reached its limit, and each commit got error 1030. `status` showed a healthy cluster.
- Cause: Nothing created the directory again, and only `kIoError` counted as a write error.
- Fix: A checkpoint creates the directory, and then keeps none of the earlier files, so each copy that had a part there flushes from memory or is quarantined.
  From the fifth consecutive failure of a checkpoint on, any cause other than a full disk counts as a write error, so the server gives up its accounts.
- Test: `SharedCheckpointTest.OpenCopiesOutliveTheSharedDirectory` and `APersistentFailureCountsAsAWriteError`
- Cost: One `stat` for each checkpoint.
