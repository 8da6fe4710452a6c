# An account that is created on a new disk and an emptied etcd makes valid logins fail

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent review of [the fix for known disks](new_account_on_emptied_etcd_denies_logins.md)
- Symptom: If no server with its former disk has reached the emptied etcd, other accounts' logins get error 1045 instead
  of 1053, until one marks the loss or `directory rebuild` runs.
- Cause: An empty etcd, a new disk and a first account are exactly the start of a new cluster.
- Fix: A server creates or restores an account only in an initialized directory: one that has had an account or a rebuild, or
  has the key `creations/first`. `certificate create-authority` leaves the file `new_cluster`. The first command that reaches etcd writes the key and then deletes the file, so
  setup needs no further step, and nothing can initialize the directory a second time by accident. After that, `directory rebuild` and `restore --all` can.
  [An independent check](../independent-checks-0.4.md#verdicts-on-the-open-losses) named two fixes. A cluster identifier in the configuration is not enough, since
  a new cluster's etcd lacks it too: something must be used up at setup. The archive's marker protects only clusters with an archive, and adds nothing to the file.
- Test:
  `tests/integration/test_directory_conflicts.py::test_empty_server_on_an_emptied_etcd_denies_no_valid_login[True]`
- Cost: Two reads of etcd for each creation. A new cluster whose operator works from another copy of the certificates runs `directory rebuild` once.
  A copy of the file that was made before the first command would initialize an emptied etcd once.
