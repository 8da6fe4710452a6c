# A quotient missed its own value in `IN` and `ALL` subqueries

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The independent check of the SQL fixes.
- Symptom: `HAVING AVG(x) >= ALL (SELECT AVG(x) … GROUP BY …)` returned no row if the largest average rounds up.
- Cause: The subquery's values were rounded to their type, and the left operand was not.
- Fix: The operand is rounded too, unless the subquery returns a floating-point number or text. A first fix also
  rounded it for text, so `1 / 32` missed `'0.03125'` in a text column.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[quotients_in_subquery_comparisons]`
- Cost: `p / 3 * 3 IN (SELECT …)` of a `DECIMAL(20,9)` matches as `=` does. So does MariaDB's, unless it materializes the
  subquery; the independent client check confirmed that.
