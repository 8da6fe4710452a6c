# An idle account with an unreadable file never failed over

- Status: fixed
- Kind: hang
- Reproducer: `storage/unreadable_idle_account_never_fails_over.py`
- Found by: the independent storage check
- Symptom: Every login got error 1053, while a move to the intact standby failed again and again.
- Cause: A move opens the owner's copy.
- Fix: An owner whose condemned copy is closed promotes its standby, as after a slow disk.
- Test: `tests/simulator/tests/damage_test.cpp::TheStandbyReplacesAnOwnerThatCannotBeOpened`
- Cost: None.
