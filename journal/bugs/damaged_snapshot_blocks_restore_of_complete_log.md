# A damaged snapshot blocked a restore that did not need it

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: `restore --all` failed on one damaged part, although an earlier base and all commits were intact.
- Cause: The restore tried only the newest snapshot.
- Fix: It tries each earlier snapshot, and then the empty account. A witness's takeover and `restore --from-account` still try only one.
- Test: `tests/integration/test_archive_damage.py`, `test_restore_falls_back_from_damaged_snapshots`
- Cost: None.
