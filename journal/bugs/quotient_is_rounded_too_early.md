# A quotient was rounded where MariaDB keeps its digits

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: A matrix of operand forms, compared with MariaDB.
- Symptom: `SUM(minutes / 60) * 300` gave 200.0100 instead of 200.0000, and `MIN` and `MAX` differed likewise. `1 / 3
  BETWEEN 0 AND 0.3333` was true, as were the same `IN` list, `CASE`, `FIELD` and `HAVING` alias.
- Cause: Every comparison and aggregate rounded to the result's scale. MariaDB rounds only in binary comparisons and in
  temporary tables.
- Fix: The other comparisons keep the digits. So do aggregates and `HAVING` aliases without `GROUP BY`, and aggregates
  of one table `WITH ROLLUP`. [Other groups](grouped_quotient_is_rounded.md) still round.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[unrounded_quotients]`
- Cost: None.
- Stored data: Tables with expressions from f901cce keep the former results. Values that statements computed from such
  sums can be off in their last digits.
