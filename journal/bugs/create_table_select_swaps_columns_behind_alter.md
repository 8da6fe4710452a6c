# `CREATE TABLE … SELECT` stored values in the wrong columns

- Status: fixed
- Kind: wrong answer
- Reproducer: `transactions/create_table_select_swaps_columns_behind_alter.py`
- Found by: the independent check of transactions and DDL
- Symptom: It waited behind an `ALTER` that reordered the source, and swapped two columns.
- Cause: The query was described before its tables were locked, and bound again afterwards.
- Fix: The tables are locked first, in the modes that the insert uses. A weaker lock would have to be upgraded, and could deadlock with a table copy.
- Test: `tests/integration/test_metadata_locking.py::test_create_table_select_uses_the_definition_after_its_wait`
- Cost: None.
- Stored data: Compare tables that were created during an `ALTER` of their source with that source.
