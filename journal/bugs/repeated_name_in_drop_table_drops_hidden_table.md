# `DROP TABLE t, t` dropped a temporary table and the table that it hid

- Status: fixed
- Kind: loss
- Reproducer: `sql/repeated_name_in_drop_table_drops_hidden_table.sql`
- Found by: replays of public bug reports
- Symptom: Both tables were gone, where MariaDB refuses the statement.
- Cause: Each name was resolved after the previous one was dropped.
- Fix: A repeated name gives error 1066. The name of a temporary table also no longer counts as a drop of the foreign key child that it hides.
- Test: `tests/integration/queries/repeated_table_names.sql`
- Cost: None.
