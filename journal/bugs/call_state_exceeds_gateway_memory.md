# The variables of suspended calls exceeded a gateway's memory limit

- Status: fixed
- Kind: promise
- Reproducer: `guards/call_state_exceeds_gateway_memory.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: Twelve calls with 60 MB of variables each took a gateway far beyond its limit of 512 MiB.
- Cause: `RemoteBackend` buffered a reply at its announced size, and copied its settings, without asking the session's meter.
- Fix: It waits for the memory before it buffers a large reply, and again before it copies one. An evicted session is closed. The owner likewise admits the copies that the export of a call makes.
  The first fix missed the copy of the call's progress, which holds the variables. The test's gateway peaked at 412 MiB, and once at 515 MiB, which failed it. It now peaks at 206 to 257 MiB in 36 runs, and the test allows 384.
- Test: `tests/integration/test_divided_allocations.py::test_variables_of_suspended_calls_are_admitted`
- Cost: Under memory pressure, a reply of over 320 KiB waits in the gateway. The statement of a closed session may have committed.
