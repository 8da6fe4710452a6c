# `JSON_SEARCH` and phrase searches ignored `KILL`

- Status: fixed
- Kind: hang
- Reproducer: `guards/searches_ignore_kill_and_time_limit.py`
- Found by: The independent check "guards and bad input".
- Symptom: They ran on 15 s after `KILL QUERY`.
- Cause: Neither had a preemption point, and `JSON_SEARCH` copied the path for each node.
- Fix: Both poll, and the search keeps one path buffer.
- Test: `tests/integration/test_slow_functions.py::test_timeout_interrupts_a_phrase_search`
- Cost: None.
