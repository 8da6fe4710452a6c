# 380 nested handlers overflowed the stack and crashed the server

- Status: fixed
- Kind: crash
- Reproducer: `clients/nested_handlers_crash_server.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A `BEGIN NOT ATOMIC` of 15 KB, within the limit of 400 levels, crashed the owner. With another literal it crashed the standby.
- Cause: The parser counted levels, not stack. Inlining gave each level of a handler 3 KB of the fiber's 1 MiB.
- Fix: Each level checks the real stack (`check_stack`). The compound parser's large frames are no longer inlined into its recursion, so 400 levels fit.
- Test: `tests/integration/test_stack_limit.py::test_compound_statements_nest_to_the_documented_limit`
- Cost: See [the sum of two recursions](nested_expression_compiles_nested_function_and_crashes.md).
