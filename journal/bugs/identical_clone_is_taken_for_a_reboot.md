# With one copy, an identical clone of a hung server is taken for its reboot

- Status: open
- Kind: loss
- Reproducer: The test.
- Found by: The review of the remaining leads.
- Symptom: A block-level clone of a hung or cut-off machine starts at its address without `remove-server --force`. The
  original acknowledges commits, which the clone lacks, until its next request to etcd.
- Cause: The start had the registered machine identifier, data directory and address.
- Fix: The registration now also holds the permanent MAC addresses, and a start that shares none of them is refused. For
  a clone that keeps those too, or has none, no fix keeps the other promises. Take two runs that are equal until time T.
  In the first, power fails at T and the machine boots again. In the second, the machine is cut off at T from everything
  but its clients, and an identical clone boots. The new process, etcd and all other servers see the same in both runs.
  Waiting does not separate them, since the partition can last for any time. The original sees only an outage of etcd.

  | It could refuse | Why that is no fix |
  |---|---|
  | The start | No account with one copy would recover from a power failure by itself |
  | The original's commits, once a lease in etcd has expired | Every outage or rebuild of etcd would stop all accounts with one copy, which are promised to keep committing. A suspended machine's clock also stops, so its lease would not expire. |
  | Each commit, until another machine has confirmed it | That is `replication.copies = 2`, the default |

  A lease that other servers renew too [would fix most cases](../server-identity.md), at the cost of slower reboots.
- Test: `tests/integration/test_replaced_servers.py::test_clone_with_the_same_path_and_address_is_refused`, whose case
  `identical_machine` is expected to fail.
- Cost: After a crash, a machine whose network interfaces have all been replaced needs `remove-server --force`.
