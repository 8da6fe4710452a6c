# A chain of aliases through subqueries overflowed the stack

- Status: fixed
- Kind: crash
- Reproducer: `guards/alias_chain_overflows_stack.py`
- Found by: the independent check "guards and bad input"
- Symptom: `SELECT 1 AS a0, ABS((SELECT a0)) AS a1, ...` with 4,000 items ended the owner and the standby.
- Cause: An expression's depth did not count through a subquery, and the destructor recursed through all of
  them.
- Fix: A subquery and a `MATCH` carry the depth of what they own, including the aliases that they read, so the
  limit of 1,200 levels applies.
- Test: `tests/integration/test_statement_bounds.py::test_statement_fails_alone`
- Cost: none
