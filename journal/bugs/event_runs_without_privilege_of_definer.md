# An event ran although its definer lacks `EVENT`

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: MariaDB fails each run of such an event with error 1044. tenantdb runs it, also after an import, and so can delete rows that the source kept.
- Cause: Only `CREATE` and `ALTER EVENT` checked the privilege. The import took an event for inactive only if the scheduler was off or its definer missing.
- Fix: Each run starts with the check. The import reads the definer's global and database grants, and brings such an event in disabled, with a warning.
- Test: `tests/imports/test_events.py::test_event_needs_the_privilege_of_its_definer`, and `tests/integration/test_event_limits.py::test_revoked_event_privilege_stops_the_runs`
- Cost: An event whose definer lacks `EVENT` stops running after the upgrade.
