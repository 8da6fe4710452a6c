# The source's events kept writing after an interrupted switch

- Status: fixed
- Kind: loss
- Reproducer: `import/source_event_writes_after_interrupted_switch.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: Rows that events wrote after the command had died were not in tenantdb.
- Cause: Events were disabled only after the opening.
- Fix: They are disabled, and their runs ended, before the switch commits. A failed or cancelled fence enables them again.
- Test: `tests/imports/test_events.py::test_events_are_disabled_before_the_switch_commits`
- Cost: One statement in the pause for each enabled event.
