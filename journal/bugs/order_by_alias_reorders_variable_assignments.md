# ORDER BY of an alias reordered variable assignments

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/order_by_alias_reorders_variable_assignments.sql`
- Found by: the independent check "SQL answers"
- Symptom: An item that read the previous item's variable got another row's value.
- Cause: Only the named item was computed before the sort.
- Fix: All volatile items are then computed before it, in their order.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[select_aliases]`
- Cost: none
