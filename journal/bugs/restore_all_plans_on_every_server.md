# `restore --all` planned the whole archive on every server, one account at a time

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: a run with 402 servers and a million accounts, and reading
- Symptom: Planning a million accounts takes a million sequential reads before the first is restored, and 402 servers send 4e8 reads to the store and as many to etcd.
- Cause: Each server computed the plan of all accounts in one loop, and read every account's record to find its share.
- Fix: One server computes the plan, for 64 accounts at a time, and merges the results in the earlier order. The command sends each account's entry to one server, which names the owner if the account exists elsewhere. A new plan after a replaced pack is also computed once. Planning by shard was rejected: the decisions on a name depend on all accounts that have had it.
- Test: `tests/restores/test_request_counts.py::test_restore_reads_are_independent_of_the_server_count`
- Cost: The planning server and the command each hold the whole plan. The admin request `archive/restore` is replaced, so the command and all servers need this release. [With 402 servers and 252,451 accounts](../fleet-archive.md#after-the-fixes), the plan took 65 s and the command 139 s.
