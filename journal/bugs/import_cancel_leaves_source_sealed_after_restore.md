# `import --cancel` reported a writable source that was still sealed

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the operator's tools
- Symptom: After a restore to a time before the switch, the cancellation printed "The source takes writes again", and left the seal in place even with `--accept-data-loss`.
- Cause: The restored record has no fence, and the command did not look at the source.
- Fix: The command looks for a remaining seal. That may belong to another import, so it only warns, and names the remedy: drop the account, and cancel without a record. A first version removed it with `--accept-data-loss`, and an independent check showed that a repeated cancellation then unsealed the source of a later import. After any warning, the summary no longer says that the source takes writes.
- Test: `tests/imports/test_switch.py::test_cancellation_after_a_restore_to_before_the_switch`, `test_repeated_cancellation_keeps_the_seal_of_another_import`
- Cost: The record does not say which logins and events the switch has disabled, so the operator enables them; a warning says so.
