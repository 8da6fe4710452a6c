# The test of the soak's leak check missed its planted leak

- Status: no bug; the test was wrong
- Kind: test
- Reproducer: Before the test, allocate and free 200 MB in blocks of 50 kB below one that stays.
- Found by: `test_leak_in_this_process_is_detected[memory_mib]`, in one of five full runs
- Symptom: 40 MiB of new buffers did not raise the resident memory by 16 MiB.
- Cause: The test measured its own worker, whose heap can hold freed but resident memory of earlier tests.
- Fix: It plants the leak in a new process. The leaks, limits and assertion are unchanged.
- Test: `tests/soak/test_soak.py::test_leak_in_a_process_is_detected`
- Cost: None
