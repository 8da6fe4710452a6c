# After an upgrade, searches missed `sjis` rows with a backslash

- Status: fixed
- Kind: wrong answer
- Reproducer: `upgrade_hides_sjis_rows_with_backslash.py`
- Found by: The independent check of `6ef244d5`. No release had this bug.
- Symptom: A procedure with an `sjis` parameter found no such row, and neither did a search after a copy into a new table.
- Cause: Only the columns of earlier tables kept the conversion to `0x5C`. Variables, `CONVERT` and new tables had MariaDB's `0x815F`.
- Fix: That change is undone. Converting between the two kinds of column would change the bytes that an `sjis` client has stored, and an owner of 0.4.0
  would use the former conversion on a new table. The [former bug](sjis_backslash_has_other_code.md) affects only imported rows, so it is the lesser one.
- Test: `tests/integration/test_legacy_sjis.py`
- Cost: The former bug is open again.
