# A crash just after `account recover` required the command again

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: simulator seed 4203070, among the seeds with one copy and a duplicate server
- Symptom: After a power loss within a second of a successful recovery, the account refused service again. Nothing was lost.
- Cause: A copy that was set aside on an old disk has `may_be_outdated` in its label, which only the next periodic save of the label cleared.
- Fix: The command saves the label before it returns.
- Test: `RebuildTest.RecoveryOfAnOutdatedCopySurvivesACrashRightAfterIt`
- Cost: One WAL sync for each recovery.
