# `verify` reported that intact change logs end early

- Status: fixed
- Kind: wrong answer
- Reproducer: `verify` under writes on a busy machine
- Found by: `test_copy_count_changes_under_load`, in CI
- Symptom: "the change logs end early", with a last sequence just below the expected one. The copy was intact.
- Cause: `AccountStorage::commit` publishes a commit, and `AccountLog::mark_applied` follows without a common lock. The scan took the published sequence, while the replay's stream ends at
  the applied one. An applier that was descheduled between the two calls for the whole scan left the stream short.
- Fix: `StorageManager::verify_contents` returns once its sequence is applied, which covers backups and the checks of copies too.
- Test: `StagingTest.VerifiedSequenceIsApplied`
- Cost: One lock for each verification.
