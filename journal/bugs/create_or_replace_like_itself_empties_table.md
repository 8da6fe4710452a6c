# `CREATE OR REPLACE TABLE t LIKE t` emptied the table

- Status: fixed
- Kind: loss
- Reproducer: `sql/create_or_replace_like_itself_empties_table.sql`
- Found by: the independent check of SQL answers
- Symptom: The statement succeeded, where MariaDB refuses it.
- Cause: Nothing compared the two names.
- Fix: Equal names give error 1066.
- Test: `tests/integration/queries/repeated_table_names.sql`
- Cost: None.
