# First logins fail behind a slow etcd

- Status: fixed
- Kind: promise
- Reproducer: `first_logins_fail_behind_slow_etcd.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: While etcd answered in 150 ms, 540 of 750 first logins at 50 a second got error 1053.
- Cause: `RouteTable::read_login` admits eight lookups, each of two reads in sequence. The others wait until their timeout of 5 s.
- Fix: One urgent read fetches the login and the account of that name, and 256 lookups run at a time. The limit of eight remains for unknown logins and refused passwords. See [waiting clients](../waiting-clients.md).
- Test: `tests/integration/test_slow_etcd.py::test_concurrent_first_logins_succeed`, `SlowDirectoryTest.ConcurrentFirstLoginsTakeOneRoundTrip`
- Cost: While etcd takes over 10 ms, a process has up to five reads outstanding instead of one.
