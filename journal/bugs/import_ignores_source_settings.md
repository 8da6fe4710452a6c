# An import ignored settings that change results

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check
- Symptom: With a global `foreign_key_checks = 0` at the source, a `DELETE` starts to cascade after the import. Another `ft_stopword_file` or `default_regex_flags` changes results without a warning.
- Cause: The lists of imported and of fixed settings lacked them.
- Fix: The account gets the source's `foreign_key_checks`. The others, and five more full-text settings, are fixed in tenantdb and give the documented warning.
- Test: `tests/imports/test_definitions.py::test_account_gets_the_defaults_of_the_source`
- Cost: None.
