# `restore --all` ignored a successor that release 0.4.0 had restored

- Status: open if the archive has no commit that both accounts share, and otherwise fixed
- Kind: security
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: 0.4.0's `restore --all` replaces a lost account, and its password is changed. A later `restore --all --to-time` accepts the replaced password. By reading, a restore of the latest state could also choose the lost account, and so omit the successor's commits.
- Cause: That release stored neither an origin nor a marker, so nothing linked the two accounts. If both last segments start with the same commit, their times were equal, and the identifier decided.
- Fix: Two holders of a name are also related if their earliest common sequence has the same hash. For the latest state, the time of the last commit decides.
- Test: `tests/upgrade/test_restored_successor.py`, which needs `OLD_TENANTDB`. Its case without a common commit is expected to fail.
  The case with a snapshot failed in 9 of 117 runs. In the one that was traced, the password's change preceded 0.4.0's first snapshot of the successor, so no common commit was archived. The test now selects that state itself.
- Cost: Two more reads for each unrelated later holder of a name. The password still returns once the successor's history from before the loss has expired, or if the successor is dropped. A successor that begins with a snapshot is still reported as a problem for earlier times, beside the restored account.
