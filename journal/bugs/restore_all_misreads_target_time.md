# `restore --all --to-time` refused a time of day, and accepted a future time

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: `09:00 UTC` was an error. A wrong UTC offset restored the latest state without an error.
- Cause: `--all` bypassed the parsing and the check of the other restores.
- Fix: It uses the same parser, and each server refuses a time after its own clock.
- Test: `tests/integration/test_restore_all.py::test_target_time_is_a_time_of_day_but_not_in_the_future`
- Cost: None.
