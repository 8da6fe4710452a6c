# An import lost a password change during the switch

- Status: fixed
- Kind: loss
- Reproducer: `import/import_loses_password_changed_during_switch.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: tenantdb accepted only the old password.
- Cause: Grants were compared only before the fence.
- Fix: They are compared again once all sessions have ended.
- Test: `tests/imports/test_definitions.py::test_password_changed_just_before_the_switch`
- Cost: Three queries in the pause.
