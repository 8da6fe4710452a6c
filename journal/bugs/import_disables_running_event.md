# An import disabled an event that ran at the source

- Status: fixed
- Kind: wrong answer
- Reproducer: `import_disables_running_event.py`
- Found by: the independent check of `066b1e09` and its successors
- Symptom: An event of `acme@localhost` arrived disabled, although it ran with the login `acme@'%'`.
- Cause: The definer was compared with the logins for equality. MariaDB matches its host against their patterns.
- Fix: `DefinerResolver` matches patterns and netmasks.
- Test: `tests/imports/test_definers.py::test_event_runs_if_a_login_matches_its_definer`
- Cost: Two more queries during the switch, if the account has events.
