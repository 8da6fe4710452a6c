# A move closed the connection of a recursive call

- Status: fixed
- Kind: promise
- Reproducer: `clients/move_closes_recursive_call.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A `CALL` that was 200 levels deep in a procedure of 270 KB got error 2013 at a move.
- Cause: The new owner compiled the procedure once for each level, and exceeded the statement's memory limit. The former owner also kept a copy of its text for each level.
- Fix: The levels share one compiled program and one encoded source. The exported format is unchanged.
- Test: `tests/integration/test_divided_allocations.py::test_levels_of_a_recursive_call_share_their_program_across_a_move`
- Cost: None known.
