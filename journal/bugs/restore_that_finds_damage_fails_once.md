# `restore` failed if it was the first to read the damaged tables of its source

- Status: fixed
- Kind: failed command
- Found by: a lead of the independent checks
- Symptom: With one copy, `restore --to-sequence` failed, and succeeded when it was repeated.
- Cause: The restore decided at its start how to read its source, and its own read then quarantined that.
- Fix: The server reports that case as transient, so the command repeats the request.
- Test: `tests/integration/test_damaged_backups.py::test_restore_that_finds_the_damaged_logins_of_the_only_copy_succeeds`
