# With one copy, an identical clone of a server that is cut off from etcd with its peers is taken for its reboot

- Status: open, and detected afterwards
- Kind: loss
- Reproducer: The test.
- Found by: The review of the remaining leads.
- Symptom: A block-level clone of a hung or cut-off machine starts at its address without `remove-server --force`. The
  original acknowledges commits, which the clone lacks, until its next request to etcd.
- Cause: The start had the registered machine identifier, data directory and address.
- Fix: A start that shares none of the registered permanent MAC addresses is refused. Any other waits for
  [the original's lease](../server-identity.md#a-lease-against-clones).

  One case has no fix that keeps the other promises. Take two runs that are equal until time T. In the first, power fails
  at T for the server and its peers, and only the server boots again. In the second, they are cut off at T from everything but their clients,
  and an identical clone boots. The new process and etcd see the same in both runs, for any length of time, and the
  original sees only an outage of etcd. Refusing the start would need an operator after such a power failure, and refusing the
  original's commits would stop all accounts with one copy in each outage of etcd.
  [An independent check](../independent-checks-0.4.md#verdicts-on-the-open-losses) agrees, but noted that detection is possible, and that an account which commits alone has no lease.
  So the original now [reports its heads](../server-identity.md#reports-of-replaced-disks) when it reaches etcd, and each account that lacks one stops.
  Until then, the first run remains indistinguishable, and if the original never reaches etcd, no other machine has any trace of its commits, apart from those that it has archived.
  A second independent check agrees.

  A lease would not help an account that commits alone. Its owner reaches no server that takes a witness, so as a rule its peers are silent. If it then loses etcd too, it has the same inputs
  whether etcd is down or a clone has started. A lease that ends there would stop a cluster of two with one dead server in every outage of etcd, and one that is extended protects nothing.
  While the original does reach etcd, it stops at its next read of the incarnation key, within 3 s, and reports its heads. Closing those 3 s would delay every reboot of such an owner by as much.

  A third independent check agrees for the default settings. It noted that an optional lease without extension would close the case, for an operator who accepts that each outage of etcd stops these accounts. That setting does not exist.
- Test: In `tests/integration/test_replaced_servers.py`, `test_hung_original_acknowledges_nothing_once_an_identical_clone_serves`
  and `test_account_stops_when_the_original_reports_commits_that_its_clone_lacks`, which also follows the documented recovery. 
  `test_only_server_that_is_cut_off_from_etcd_stops_for_its_clone` demands prevention, and is expected to fail. `ReplacementTest.IdenticalCloneNeverServesBesideItsOriginal` and `AccountStopsOnceTheOriginalReportsACommitThatItsCloneLacks`.
- Cost: After a crash, a machine whose network interfaces have all been replaced needs `remove-server --force`. Any other
  starts 8.5 s later.
