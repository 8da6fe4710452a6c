# An upgraded owner could not copy an account to a server of 0.4.0

- Status: fixed
- Kind: availability
- Reproducer: `rolling_upgrade_cannot_copy_to_earlier_server.py`
- Found by: The independent check of `6ef244d5`. No release had this bug.
- Symptom: In a mixed cluster, a move or a new standby failed with "a change log segment is missing or truncated".
- Cause: The snapshot had only the [suffix](../copy-cost.md) of a partly archived segment, which 0.4.0 cannot install.
- Fix: The destination's reply to the query of the archived range says that it can. Otherwise the snapshot omits no history, as when the archive is down.
- Test: `tests/upgrade/test_rolling_upgrade.py::test_account_with_archived_history_moves_to_an_old_server`
- Cost: A copy to a server of 0.4.0 includes all local history.
