# The lookup of an owner's address never completes behind a slow etcd

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a control run of the test for [first logins](first_logins_fail_behind_slow_etcd.md)
- Symptom: With a round trip of 300 ms or more to etcd, a single login at a server that had not yet contacted the account's owner got error 1053 after `sql.routing_timeout`. At 200 ms it succeeded.
- Cause: `RoutedSession` calls `get_route` with a deadline of `kRouteWaitInterval`. `AddressBook::refresh_address` abandons its read at that deadline, and the next call starts another.
- Fix: `RouteLookup::resolve_address` reads on a task of its own, which later calls share.
- Test: `tests/integration/test_slow_etcd.py::test_login_reaches_an_owner_with_an_unknown_address`, `SlowDirectoryTest.ReadOfAnAddressOutlivesItsCallersDeadline`
- Cost: None.
