# A rebuild of the directory reverted `account placement --copies`

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: an independent check
- Symptom: If all servers crashed and etcd lost its data within a second of the command, the rebuilt record had the previous number of copies.
- Cause: A rebuild reads the copies' labels, and the command left the owner's to the periodic save.
- Fix: The command saves the label before it returns, as a drop, an undrop and a recovery do.
- Test: `RebuildTest.CopyCountSurvivesTheLossOfTheDirectoryRightAfterItsChange`
- Cost: One sync. If that fails, the command reports it, although etcd has the number.
