# An expired event left an imported account without service

- Status: fixed
- Kind: promise
- Reproducer: `import/overdue_event_leaves_import_without_service.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: The source was sealed, and every attempt to open the account failed with error 1539.
- Cause: `CREATE EVENT` with a past time stored nothing, and the opening enabled that event.
- Fix: Events are created with `PRESERVE` and then altered. The check also tries to enable them. A repeated opening, or one of an older record, reports a missing event and continues.
- Test: `tests/imports/test_events.py::test_switched_record_of_the_previous_release_resumes`
- Cost: None.
