# One `DECLARE` of many variables exceeded the server's memory limit

- Status: fixed
- Kind: promise
- Reproducer: `guards/declared_variables_exceed_server_memory.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A statement of 47 KB took 1.6 GB under a limit of 512 MiB. `SELECT ... INTO` with many variables did the same.
- Cause: `admit_input` ignored values under 256 KiB, and one instruction copied any number of them.
- Fix: For smaller values, `admit_input` passes a preemption point once the session's charge has grown by 256 KiB or the tick has advanced. That covers all its callers, such as
  arenas and row encoders. A sum of the callers' sizes would have missed what they allocate besides. The point does not fail for `KILL`, since cleanup after one also allocates.
- Test: `tests/integration/test_divided_allocations.py::test_statement_fails_within_the_memory_limit`
- Cost: A call and three loads for each value of 64 bytes or more; not measured.
