# An account that is created on a new disk and an emptied etcd makes valid logins fail

- Status: open
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent review of [the fix for known disks](new_account_on_emptied_etcd_denies_logins.md)
- Symptom: If no server with its former disk has reached the emptied etcd, other accounts' logins get error 1045 instead
  of 1053, until one marks the loss or `directory rebuild` runs.
- Cause: An empty etcd, a new disk and a first account are exactly the start of a new cluster.
- Fix: None. Without an archive, every disk, key and message that the running processes can see is the same as in a new cluster of
  one server, for as long as the former members stay away. Waiting or refusing would therefore keep every new cluster from
  creating its first account, or from denying unknown logins. A separate command that initializes a cluster would only
  pass the question to the operator, who has already created an account in a directory that lists none. No data is lost:
  the first former member marks the directory, and a rebuild finds all accounts.
  [An independent check](../independent-checks-0.4.md#verdicts-on-the-open-losses) names two fixes that are not built: the archive's marker, and a cluster identifier in the configuration.
- Test:
  `tests/integration/test_directory_conflicts.py::test_empty_server_on_an_emptied_etcd_denies_no_valid_login[True]`
- Cost: None.
