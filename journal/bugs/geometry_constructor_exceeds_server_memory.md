# `GeometryCollection` with many arguments exceeded the server's memory limit

- Status: fixed
- Kind: promise
- Reproducer: `guards/geometry_constructor_exceeds_server_memory.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A query of 3 KB on one row of 210 KB took over 1.5 GB under a limit of 512 MiB.
- Cause: The function parsed and kept all arguments without a preemption point. A parsed geometry is also several times as large as its encoding.
- Fix: Each added point or part is admitted, with the growth of its vector. Every function that reads a string argument, and the JSON writer, also polls the limits.
- Test: `tests/integration/test_divided_allocations.py::test_statement_fails_within_the_memory_limit`
- Cost: A poll for each part of a geometry, JSON node and string argument of 64 bytes or more; not measured.
