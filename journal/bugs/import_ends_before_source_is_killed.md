# An import ended before the test's kill of the source

- Status: no bug; the test was wrong
- Kind: test
- Reproducer: Delay the kill at the step `sealing` by 0.4 s.
- Found by: `test_kill_at_each_step[source]`, once, on a busy machine
- Symptom: The import completed without a retry, and the restarted source had no seal.
- Cause: By design, the command does not wait for the seal, and notices only a failure that precedes its end. The documented remedy for a later one is to repeat the command.
  The test's proxy held the sealing statement and killed the source, while the command needed only 25 ms to open the destination.
- Fix: The test holds the opening until the command's connections to the source are closed. Its assertions are unchanged.
- Test: `tests/imports/test_switch.py::test_kill_at_each_step`, and `test_repetition_seals_a_source_that_restarted_after_the_end` for a kill after the end
- Cost: None
