# Comparing long strings ignored the time limit

- Status: fixed
- Kind: promise
- Reproducer: The test below.
- Found by: The list of unreproduced leads of the independent SQL check.
- Symptom: Two strings of 60 MB under a `uca1400` collation took 6.8 s with a limit of 1 s.
- Cause: The scanner of weights had no preemption point.
- Fix: It has one for text of 256 KiB or more.
- Test: `tests/integration/test_function_results.py::test_timeout_interrupts_a_collated_comparison`
- Cost: None.
