# An `INSERT` crashed owner and standby after one side of a foreign key changed its type

- Status: fixed
- Kind: crash
- Reproducer: `guards/foreign_key_type_change_crashes_insert.py`
- Found by: the independent check of SQL answers
- Symptom: After `ALTER TABLE … MODIFY` from `INT` to `VARCHAR` under `foreign_key_checks=0`, any child insert ended both servers.
- Cause: The `ALTER` was allowed, and the check encoded a string with the other side's integer type.
- Fix: The `ALTER` fails with error 1832 or 1833, as on MariaDB. Where the types already differ, each lookup and cascade converts the value, and a value without an exact equivalent matches no row. Treating such a key as always violated would have stopped half-migrated applications.
- Test: `tests/integration/test_foreign_key_types.py::test_checks_and_cascades_convert_values`
- Cost: To change a linked column's type other than by widening it, drop the foreign key first and add it afterwards.
- Stored data: Existing keys with different types keep working. To finish such a migration, drop the key, change the column and add the key again.
