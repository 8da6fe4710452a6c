# Four edge cases of values differed from MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The differential test (case 1: seed 4101196 with the generator of 45d5f37), and comparisons of the SQL fixes
  with MariaDB.
- Symptom: Cases 2 and 3 were regressions from f901cce.
  1. `ALTER TABLE` from `FLOAT` or `DOUBLE` to `BIT` stored 1 for 1.9; MariaDB stores 2.
  2. `CREATE TABLE … SELECT MAX(flag)` of a `TINYINT(1)` gave a `TINYINT(4)`.
  3. `DEFAULT(column)` of a `BLOB` with a non-ASCII string default gave error 1235.
  4. `x / 32 IN (SELECT '0.03125' FROM t)` was true for `x = 1`, and is false in MariaDB.
- Cause:
  1. The copy truncated the number, as an assignment does.
  2. [`MAX` has the type's full width](max_of_tinyint_is_read_as_boolean.md), which the new column took.
  3. [That default is an expression](text_default_follows_defining_session.md), which `DEFAULT()` did not support.
  4. [The comparison](quotient_misses_all_or_in_subquery.md) treated every subquery result as a column, and so compared
     text as a double.
- Fix:
  1. The copy rounds.
  2. The result's type remembers the column's width.
  3. `DEFAULT()` evaluates a constant expression.
  4. A selected constant and an uncorrelated scalar subquery are typed as constants.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[value_edge_cases]`
- Cost: None.
- Stored data: A `BIT` column that was converted from fractional numbers may be 1 too low; the rows do not show it.
