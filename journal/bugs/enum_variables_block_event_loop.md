# Many variables of one `ENUM` type blocked an event loop

- Status: fixed
- Kind: promise
- Reproducer: `guards/enum_variables_block_event_loop.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A `DECLARE` of 60 KB stalled every account on its event loop for half a second. A longer one ignored `KILL` and the limits of time and memory.
- Cause: Validation and compilation copied and checked all members once for each variable, without a preemption point.
- Fix: `VariableTypeFactory` makes each list of members once, and polls the tick. The exported state of a call still repeats the members for each variable and cursor column,
  so they now count against its 64 MiB. Its decoder shares equal neighbouring types.
- Test: `tests/integration/test_divided_allocations.py`: `test_variables_of_one_declaration_share_their_members`, `test_members_of_variables_count_against_the_limit_of_a_suspended_call`
- Cost: A call whose variables have over 64 MiB of members together gets error 1037 when it is suspended.
