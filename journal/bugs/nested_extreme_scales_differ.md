# Very long literals and date arithmetic on strings have other digits inside further expressions

- Status: open
- Kind: wrong answer
- Reproducer: `tests/known_bugs/nested_extreme_scales_differ.sql`
- Found by: Forms around [the replayed cases](replayed_writes_differ_in_extreme_cases.md), compared with MariaDB.
- Symptom: A literal with over 38 fractional digits is rounded to 38 by a minus sign, `COALESCE`, `IF`, `MAX` or a
  subquery. One of over 65 digits is not clamped in a derived table. As a number, `DATE_ADD` of a string has another
  scale if it is a constant with a fraction, or passes through `NULLIF` or a window. Through an assignment or some
  subqueries, one server reads only its year.
- Cause: MariaDB passes on a value's own digits, and converts by the kind of node.
- Fix: Partial, for the direct forms. Six digits for every fractional date made `+ 0` differ where it had agreed,
  and was undone for constants.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[nested_extreme_scales_differ]`
- Cost: None.
