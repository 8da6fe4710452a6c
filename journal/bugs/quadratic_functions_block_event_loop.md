# Quadratic functions of small arguments stalled other accounts

- Status: fixed
- Kind: hang
- Reproducer: `guards/quadratic_functions_block_event_loop.py`
- Found by: The independent check "guards and bad input".
- Symptom: `FIND_IN_SET`, `JSON_EXTRACT` and a long regular expression class blocked a loop for seconds.
- Cause: Their loops had no preemption point.
- Fix: They poll, as do `ENUM` and `SET` lookups and `DATE_FORMAT`. A regular expression leaves the loop by
  the product of its class and text lengths.
- Test: `tests/integration/test_slow_functions.py::test_timeout_interrupts_a_function`
- Cost: None.
