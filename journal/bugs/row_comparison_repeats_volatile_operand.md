# A row comparison evaluated a volatile operand repeatedly

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/row_comparison_repeats_volatile_operand.sql`
- Found by: the independent check "public bug reports"
- Symptom: `(FLOOR(RAND(1) * 3), 1) IN ((0, 1), (1, 1), (2, 1))` was sometimes false.
- Cause: The expanded comparisons shared the operand.
- Fix: Volatile operands are evaluated once, into slots.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
