# A view returned other rows after ADD COLUMN

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/view_changes_meaning_after_add_column.sql`
- Found by: the independent check "SQL answers"
- Symptom: A new column captured an unqualified name or an alias, or joined a `NATURAL JOIN`.
- Cause: The view stored unresolved syntax.
- Fix: The stored text qualifies every column, expands stars and turns `USING` and `NATURAL` into `ON`. In
  such a view an unqualified name means only an alias.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[view_names]`
- Cost: one added field in the stored definition, which earlier releases ignore.
- Stored data: A view that an earlier release stored keeps its text, which lacks the information. Create it
  again from its original statement.
