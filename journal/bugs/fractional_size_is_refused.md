# A size with a fraction was refused

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `fa871b1`
- Symptom: `1.5GiB` was an error, although durations may have a fraction.
- Cause: The number was parsed as an integer.
- Fix: A fraction is accepted before any unit above bytes, and rounded to bytes.
- Test: `tests/unit/server/settings_test.cpp`
- Cost: None.
