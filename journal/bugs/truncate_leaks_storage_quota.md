# Repeated `TRUNCATE` filled an account's storage limit

- Status: fixed
- Kind: promise
- Reproducer: `operations/truncate_leaks_storage_quota.py`
- Found by: the independent check of the operator's tools
- Symptom: After 1,440 of them, an account without rows used 2 MB and got error 1114.
- Cause: The catalog kept every version of every definition, to decode the change log.
- Fix: DDL removes obsolete versions beyond 256 KiB per database. The removing commit's before images hold them, and follow every record that needs them, so `log show` reads ahead for them. Removing by retention was rejected, because each copy retains another range.
- Test: `tests/integration/test_table_versions.py::test_obsolete_definitions_leave_the_data_and_still_decode_the_log`
- Cost: In such a database, `log show` from an old position first reads the rest of the log, and fails if that is damaged. A server of an earlier release omits the rows of removed versions.
- Stored data: Later DDL in the database removes the old versions, within 64 KiB of new definitions. An account that is already at its limit needs a higher one until then.
