# A move repeated rows of a streamed result

- Status: fixed
- Kind: wrong answer
- Reproducer: `sessions/move_duplicates_result_rows.py`
- Found by: the independent check of clients and connectors
- Symptom: A `SELECT` that needed its owner again after the first 48 KiB returned some rows twice.
- Cause: The rows after the last flush were sent with `kNotOwner`, but were not in the reply's trace.
- Fix: A failed statement takes back all rows that it has not flushed.
- Test: `tests/integration/test_session_handover.py::test_result_that_needs_its_owner_again_has_each_row_once`
- Cost: none
