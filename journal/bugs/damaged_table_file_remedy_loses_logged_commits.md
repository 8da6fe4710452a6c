# The remedy for a damaged table file lost commits that the change logs held

- Status: fixed
- Kind: loss
- Reproducer: `operations/damaged_table_file_remedy_loses_logged_commits.py`
- Found by: the independent check of the operator's tools
- Symptom: With one copy, `restore` refused the quarantined source, and `account drop` deleted its intact logs.
- Cause: Every read of the history needed a serving copy and its open engine.
- Fix: `restore` reads a quarantined owner's history: from its open logs, or else from the segment files alone, since
  their manifest is in the engine. The documented remedy restores before it drops. `log show` still needs the engine,
  for the table definitions.
- Test: `tests/integration/test_disk_faults.py::test_restore_replays_the_change_logs_of_a_quarantined_copy`
- Cost: None.
