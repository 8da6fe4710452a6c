# A suspended machine kept its lease, and served beside its clone

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the design of [the lease](../server-identity.md#a-lease-against-clones)
- Symptom: A machine is suspended or hibernated, an identical clone starts, and the original resumes. It acknowledged commits until its next request to etcd, or throughout an outage of etcd.
- Cause: The lease used `CLOCK_MONOTONIC`, which stops during a suspension.
- Fix: It uses `CLOCK_BOOTTIME`, and a suspension voids all earlier renewals. The wall clock was rejected: a step during an outage of etcd would stop every account with one copy.

  A hypervisor that stops all of the guest's clocks, and a clone that includes the memory, are [an open bug](paused_original_serves_beside_its_clone.md).
  They were first argued to have no fix. An independent check did not agree.
- Test: `ReplacementTest.SuspendedOriginalDoesNotServeBesideItsClone`, in the simulator. No real machine was suspended.
- Cost: After any suspension, accounts with one copy wait for one answer of etcd.
