# Very long literals and date arithmetic on strings had other digits inside further expressions

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: Forms around [the replayed cases](replayed_writes_differ_in_extreme_cases.md), compared with MariaDB.
- Symptom: A literal with over 38 fractional digits was rounded by a minus sign, `COALESCE`, `IF`, `MAX` or a subquery. As a number, `DATE_ADD` of a string had another scale or value.
- Cause: Only the direct forms knew these scales.
- Fix: The traits `extended_scale` and `arithmetic_scale` pass them on. Two differences remain. MariaDB replaces a literal of over 65 digits with nines in a derived table, which loses the value. A computed constant date with a fraction gives the same number with fewer trailing zeros.
- Test: `tests/integration/queries/nested_extreme_scales.sql`
- Cost: A stored generated column with such an expression has a new value.
