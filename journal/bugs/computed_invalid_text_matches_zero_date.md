# `DELETE … WHERE indexed_datetime = TRIM(' ')` deleted the rows with the zero date

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: a comparison with MariaDB of what [an earlier fix](update_by_empty_indexed_datetime_is_refused.md) had left out
- Symptom: A non-strict `UPDATE` also changed those rows, and a strict one got error 1292. So did a procedure whose text parameter was empty. MariaDB changes no row.
- Cause: Only literals, parameters and user variables were discarded as invalid keys.
- Fix: So is every expression that is constant in its statement: a program's or system variable, a function of constants, a deterministic stored function, and a subquery without tables.
- Test: `tests/integration/queries/computed_temporal_keys.sql`
- Cost: Such a write evaluates the expression a second time.
