# A suspended machine kept its lease, and served beside its clone

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the design of [the lease](../server-identity.md#a-lease-against-clones)
- Symptom: A machine is suspended or hibernated, an identical clone starts, and the original resumes. It acknowledged commits until its next request to etcd, or throughout an outage of etcd.
- Cause: The lease used `CLOCK_MONOTONIC`, which stops during a suspension.
- Fix: It uses `CLOCK_BOOTTIME`, and a suspension voids all earlier renewals. The wall clock was rejected: a step during an outage of etcd would stop every account with one copy.

  Two cases remain part of [the open bug](identical_clone_is_taken_for_a_reboot.md).

  | Case | Why no design does better |
  |---|---|
  | A hypervisor stops all of the guest's clocks | Compare a run with such a pause and a clone with a run that has neither. Between the pause and its next message from another server or etcd, the original has the same inputs in both. It acknowledges in the second, so it does in the first, unless each commit waits for another machine. That is a second copy, or a dependency of commits on etcd. |
  | The clone includes the memory | Both have the same state and keys, so each is the one process to every observer. Only a message for each commit would order them. |
- Test: `ReplacementTest.SuspendedOriginalDoesNotServeBesideItsClone`, in the simulator. No real machine was suspended.
- Cost: After any suspension, accounts with one copy wait for one answer of etcd.
