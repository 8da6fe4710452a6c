# `import --cancel` reported a writable source that was still sealed

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the operator's tools
- Symptom: After a restore to a time before the switch, the cancellation printed "The source takes writes again", and left the seal in place even with `--accept-data-loss`.
- Cause: The restored record has no fence, and the command did not look at the source.
- Fix: The command looks for a remaining seal. That may belong to another import, so it removes it only with `--accept-data-loss`, as it does without a record, and otherwise warns. After any warning, the summary no longer says that the source takes writes.
- Test: `tests/imports/test_switch.py::test_cancellation_after_a_restore_to_before_the_switch`
- Cost: The record does not say which logins and events the switch has disabled, so the operator enables them; a warning says so. `--cancel --accept-data-loss` of an abandoned import now also removes the seal of another import of the same databases.
