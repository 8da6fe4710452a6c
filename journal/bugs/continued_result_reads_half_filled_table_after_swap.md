# A continued result read another table after a `RENAME` swap

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: The independent check of `6ef244d5`.
- Symptom: A `SELECT` of 2,000 rows ended normally after 1,500, when a failover, a move or a silent gateway let a rebuilt table take the name. Release 0.4.0 has the bug too.
- Cause: The fault releases the metadata lock. The continuation resolved the name in the newest catalog, read that table at the old snapshot, and was accepted because its first bytes were equal.
- Fix: A statement's inputs hold its [name bindings](../name-bindings.md), and a repetition with other ones gets error 1213. Swapped columns, replaced views and replaced functions had the same fault.
- Test: `tests/integration/test_replay_name_bindings.py::test_result_does_not_continue_on_a_replaced_object`
- Cost: 16 bytes of inputs for each name, and one hash for each column of a statement's tables (not measured). A result also ends with error 1213 if a column was added during the fault.
