# An import lost the writes that followed `RESET MASTER`

- Status: fixed
- Kind: loss
- Reproducer: `import/import_loses_writes_after_reset_master.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: It switched without them, and reported success.
- Cause: A target before the applied position counted as reached.
- Fix: Each advance proves that the binlog was not reset ([import](../import.md#a-continuous-binlog)); otherwise all tables are compared again.
- Test: `tests/imports/test_rows.py::test_reset_of_the_binlog_after_the_comparison`
- Cost: Up to two queries for each advance, and the field `switch_time` in the import record.
