# A replayed transaction read another table after a `RENAME` swap

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: The independent check of `6ef244d5`.
- Symptom: A transaction that had read a table of 20 rows counted 15 after its replay, and committed that count. Release 0.4.0 has the bug too.
- Cause: That of [the continued result](continued_result_reads_half_filled_table_after_swap.md). The replay locked the new table, whose row gave the same reply.
- Fix: The replay compares the [name bindings](../name-bindings.md) of each statement.
- Test: `tests/integration/test_replay_name_bindings.py::test_transaction_is_not_replayed_on_a_replaced_object`
- Cost: As for the continued result.
