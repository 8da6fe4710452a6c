# An import sealed another server that it had not copied

- Status: fixed
- Kind: loss
- Reproducer: `import/import_takes_other_source_for_finished_one.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With a reused account name and a server from the same template, it locked the customer out and ran `--on-switch`.
- Cause: The missing seal counted as an interrupted one.
- Fix: Sealing continues only on a server that has one of the locked logins or a part of the seal.
- Test: `tests/imports/test_switch.py::test_other_server_of_the_same_identity_is_left_unchanged`
- Cost: A source whose fence was removed by hand needs `--accept-data-loss`.
