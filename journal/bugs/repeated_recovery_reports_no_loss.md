# A repeated `account recover` printed "Loss: none"

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: reading
- Symptom: The first command lost commits and said so. Its repetition, as after a lost reply, reported no loss.
- Cause: The command judges by the record before it, which then names this copy as the complete owner.
- Fix: For a copy that already serves, it says that no further commits are lost, and that an earlier recovery may have preceded it. Its JSON has `may_have_lost_commits: true`.
- Test: `tests/faults/test_second_failure.py::test_repeated_recovery_does_not_deny_the_loss`
- Cost: One more request. `may_have_lost_commits` still describes only this command. So does the text, if the recovered copy does not serve yet.
