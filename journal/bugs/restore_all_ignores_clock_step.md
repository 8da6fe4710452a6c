# `restore --all --to-time` stopped at a commit of a wrong clock

- Status: fixed
- Kind: wrong answer
- Reproducer: `restore_all_ignores_clock_step.py`
- Found by: the independent check of `6337062d` and its successors
- Symptom: After one commit with a time 5 minutes ahead, it exited with 0 without the later commits from before the target.
- Cause: It took the first commit after the target for the end.
- Fix: It refuses the account if a later commit of the same segment or pack, or the first one of a later one, is before the target and over 1 s earlier.
- Test: `tests/integration/test_restore_all.py::test_time_that_a_wrong_clock_makes_ambiguous_is_refused`
- Cost: Unlike the other restores, it does not read all later commits, so it misses a step back inside a later segment if no further one begins before the target.
