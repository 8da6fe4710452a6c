# `restore --all --to-time` dated a drop or undrop by its upload

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: An account is dropped or undropped during an outage of the archive. A restore to a later time within the outage has its earlier state, and exits with 0.
- Cause: The name record had the time of its upload.
- Fix: It has the time of the command, which the owner keeps in memory. A later owner takes a drop's time from the directory, which has none for an undrop. That, and two commands in one outage, [remain open](restore_all_misses_name_change_in_outage.md).
- Test: `tests/integration/test_restore_all.py::test_change_of_name_during_an_outage_keeps_its_time`
- Cost: None.
