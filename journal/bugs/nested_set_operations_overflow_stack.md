# Subqueries above long chains of set operations overflowed the stack

- Status: fixed
- Kind: crash
- Reproducer: `guards/nested_set_operations_overflow_stack.py`
- Found by: the independent check "guards and bad input"
- Symptom: 20 nested subqueries, each over 140 `EXCEPT` operands, ended the owner and the standby.
- Cause: A consumer runs on top of its producer's frames, so the stack grew with the product of two separately
  limited dimensions.
- Fix: `PlanContext::poll` measures the stack that the execution has used, and gives error 1436 beyond 384
  KiB. Every query, subquery and set operation calls it.
- Test: `tests/integration/test_statement_bounds.py::test_statement_fails_alone`
- Cost: one comparison for each unit of work.
