# Rounding the largest double printed uninitialized memory

- Status: fixed
- Kind: wrong answer
- Reproducer: `guards/truncate_to_infinity_reads_stale_stack.py`
- Found by: The independent check "applications and outside suites".
- Symptom: `TRUNCATE(1.7976931348623157e308, -12)` gave megabytes of text.
- Cause: The result was infinite, and the formatter parsed an exponent that was not there.
- Fix: The rounding gives error 1690, and the formatter handles infinity.
- Test: `tests/integration/test_floating_point.py::test_rounding_to_infinity_is_out_of_range`
- Cost: None.
