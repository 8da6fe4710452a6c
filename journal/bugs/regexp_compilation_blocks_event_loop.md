# A short regular expression stalled other accounts

- Status: fixed
- Kind: hang
- Reproducer: `guards/regexp_compilation_blocks_event_loop.py`
- Found by: The independent check "guards and bad input".
- Symptom: Compiling 3,000 caseless ranges blocked an event loop for over 20 s.
- Cause: PCRE visits each code point of a range, on the loop and without a callout.
- Fix: The cost is estimated first. An expensive compilation continues on a worker, and one of more than a few
  seconds is refused.
- Test: `tests/integration/test_slow_functions.py::test_uninterruptible_regexp_is_refused`
- Cost: Over about 240 ranges that end at U+10FFFF give error 1139.
