# A refusal of `restore --all` did not name an account that has only a snapshot

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: that test
- Symptom: After `log discard --archive`, a restore to an erased time gave only the identifier of the account.
- Cause: The name came only from states, packs and segments.
- Fix: It also comes from the newest snapshot's manifest.
- Test: `tests/integration/test_open_restore_bugs.py::test_erasure_deletes_the_objects_from_before_a_loss`
- Cost: None.
