# A replaced login's programs ran as the main login

- Status: fixed
- Kind: security
- Reproducer: `guards/renamed_main_login_lends_privileges_to_restricted_definer.py`
- Found by: The independent check of `c7f2cd31`.
- Symptom: After `account undrop --as`, a restricted login's procedure read every database.
- Cause: An active login of the same name hid the definer-only entry.
- Fix: The main login does not hide one; its own programs have another definer name.
- Test: `tests/integration/test_account_drop.py::test_programs_of_a_replaced_login_keep_its_privileges`
- Cost: None.
