# `restore --all` skipped an existing account that moved during the command

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: reading
- Symptom: The command succeeds without a row for the account. It has neither compared the account with the archive nor completed an interrupted restore of it.
- Cause: Each server skipped the accounts that another owned when it read their records, so after a move both could skip one.
- Fix: The command tracks each planned account, and sends it to the owner that a server names. After five redirects, or if that owner does not answer, it reports a problem.
- Test: `tests/restores/test_request_counts.py::test_restore_reports_an_account_that_moves_meanwhile`
- Cost: None.
