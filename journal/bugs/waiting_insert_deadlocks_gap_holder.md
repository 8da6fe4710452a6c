# An insert that waited for a gap deadlocked the gap's holder

- Status: fixed
- Kind: promise
- Reproducer: none
- Found by: reading the code
- Symptom: A transaction locked a range `FOR UPDATE`, inserted a key there, and got error 1213 if another session was waiting to insert the same key. MariaDB lets it continue.
- Cause: The uniqueness check locked the absent key, and held it during the wait for the gap.
- Fix: The check releases the key before it waits, and then runs again. A gap that is locked between the check and the write [can still close this cycle](scan_passes_insert_that_waits_for_parent.md).
- Test: `tests/integration/test_lock_release.py::test_gap_holder_inserts_the_key_of_a_waiting_insert`
- Cost: One more spin lock for each unique key of an inserted row (not measured).
