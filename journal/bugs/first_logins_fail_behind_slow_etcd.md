# First logins fail behind a slow etcd

- Status: open
- Kind: promise
- Reproducer: `first_logins_fail_behind_slow_etcd.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: While etcd answered in 150 ms, 540 of 750 first logins at 50 a second got error 1053.
- Cause: `RouteTable::read_login` admits eight lookups, each of two reads in sequence. The others wait until their timeout of 5 s.
- Fix: Not attempted. A lookup should read the login and the account of that name together, and a whole batch should be admitted. Unknown logins still need a limit.
- Test: `tests/integration/test_slow_etcd.py::test_concurrent_first_logins_succeed`, expected to fail
- Cost: None.
