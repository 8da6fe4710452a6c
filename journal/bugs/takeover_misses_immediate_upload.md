# After a takeover, the archive could lack the commits before the witness's log

- Status: fixed
- Kind: promise
- Reproducer: the test. On real processes, one kill of an owner in 10 to 20 showed it.
- Found by: an independent check
- Symptom: `archive_gap` stayed for up to `archive.upload_interval`. If the new owner was lost in that time, the witness could not take over from the archive.
- Cause: The takeover's write requested an upload, but the copy serves only after its witness has attached. A cycle in between skipped the account.
- Fix: An upload also starts once an account is served with a new witness. That includes a witness's replacement, and a takeover from the archive or from a slow disk, which requested none.
- Test: `ImmediateUploadTest.ArchiveReachesTheWitnessAfterADelayedTakeover`
- Cost: Up to ten upload cycles a second while witnesses are named, as during takeovers.
