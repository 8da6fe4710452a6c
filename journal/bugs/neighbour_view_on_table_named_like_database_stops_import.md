# A neighbour's table that was named like a database stopped an import

- Status: fixed
- Kind: promise
- Reproducer: `neighbour_view_on_table_named_like_database_stops_import.py`
- Found by: the independent check of `066b1e09` and its successors
- Symptom: Each of the neighbour's writes in statement format discarded the copy, until the import gave up.
- Cause: Every name before a period in the neighbour's views and programs counted as a database.
- Fix: Only the first part of a name counts, and only if that database has a table, view or routine that is named like the second part.
- Test: `tests/imports/test_neighbours.py::test_table_or_alias_named_like_a_database_of_the_account`
- Cost: One catalog query for each such name and round. An alias and column that are named like a database and its table still count.
