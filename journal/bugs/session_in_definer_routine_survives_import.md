# A session in a routine of another definer survived an import's switch

- Status: fixed
- Kind: loss
- Reproducer: `import/session_in_definer_routine_survives_import.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: It read stale rows, and the source acknowledged its `TRUNCATE` and its writes to new tables.
- Cause: Sessions were selected once, by the name in the process list, which is then the definer's.
- Fix: The fence also closes the definer's active sessions in the routine's database, and repeats until all have ended.
- Test: `tests/imports/test_switch.py::test_session_in_a_routine_of_another_definer_is_closed`
- Cost: Such a definer's own running statement in that database loses its connection. At least one more listing in the pause.
