# A deep expression that compiled a deep function crashed the server

- Status: fixed
- Kind: crash
- Reproducer: `guards/nested_expression_compiles_nested_function_and_crashes.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A query of 390 nested `CASE` expressions called a function of 390 nested blocks. Each worked alone; together they crashed the owner and then the standby.
- Cause: The binder compiles a function where it meets its call. Each recursion had a limit of levels, and nothing measured the stack that all of them had used.
- Fix: `check_stack` compares the frame address with the limit of the fiber or thread, and throws error 1436. The recursions over syntax, expressions and plans call it;
  they were listed from the cycles in the object files' call graph. The evaluator checks only in nodes more than 16 levels high. Destructors, copy constructors and a few
  virtual walks of one tree do not check, so a reserve of 512 KiB lies beyond the limit. It is added to the former 1 MiB, so whatever fitted before still does.
  A lower limit of levels would have made stored programs and views unreadable, and left the sum unbounded.
- Test: `tests/integration/test_stack_limit.py::test_deep_query_compiles_a_deep_function`
- Cost: 512 KiB of address space for each fiber, two thread-local exchanges for each switch, and one comparison for each evaluated operator; not measured.
