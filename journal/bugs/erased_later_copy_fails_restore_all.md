# `restore --all --to-time` failed for a later copy whose history was erased

- Status: fixed
- Kind: other
- Reproducer: the test
- Found by: an independent check of f9fe8c5c, which introduced it
- Symptom: A copy is restored under a new name after the target time, and `log discard --archive` erases its history. The command exits with 1 and says that the archive lacks the copy's original.
- Cause: `check_original_is_archived()` read the origin only from the log, and took a missing origin for a replacement.
- Fix: It reads a snapshot if the log lacks the restore's commit, as the search for later passwords does.
- Test: `tests/integration/test_replaced_accounts.py::test_erased_later_account_does_not_fail_a_restore`
- Cost: The planning server downloads one snapshot of each such account. The erasure also deletes its former names, so it is still refused if none of its ancestors is in the archive.
