# Conditions on a long UNION took unbounded memory

- Status: fixed
- Kind: crash
- Reproducer: `guards/condition_pushdown_exhausts_owner_and_standby.py`
- Found by: the independent check "guards and bad input"
- Symptom: 6,000 conditions on 3,000 `UNION ALL` operands took over 3 GiB on the owner and the standby.
- Cause: Pushdown copied every condition into every operand, without a limit or a memory check.
- Fix: Pushdown ends after 500,000 nodes per statement; the other conditions filter the derived table's
  result. The analysis of each block checks the memory limits.
- Test: `tests/integration/test_statement_bounds.py::test_conditions_beyond_the_pushdown_budget_still_apply`
- Cost: none
