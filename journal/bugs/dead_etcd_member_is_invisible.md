# A dead etcd member was invisible

- Status: fixed
- Kind: promise
- Reproducer: Kill one of three members, and run `status --check`.
- Found by: the independent check of `c7f2cd31`
- Symptom: `status --check` exited with 0, and no metric changed. The documented rolling restart, done as a reboot of the next machine, then took etcd's majority.
- Cause: Every request goes to whichever member answers, and nothing kept the failures of the others.
- Fix: `status` reads from each member, and `--check` fails without one, or if one has an alarm. The first fix only read, and an independent check found that it missed a full quota. Servers count the members that fail their periodic probe in `tenantdb_directory_members_unavailable`, which has an alert. No existing metric could say this without raising the alert for an outage.
- Test: `tests/integration/test_etcd_member_failures.py::test_unavailable_member_is_reported` and `test_exceeded_quota_is_reported_until_the_documented_remedy`
- Cost: `status` opens one more connection to each member, and waits 5 s for a hung one.
