# An original whose clocks a hypervisor has stopped serves beside its clone

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for suspensions](suspended_original_serves_beside_its_clone.md)
- Symptom: An account has one copy. A hypervisor pauses its machine with all clocks, an identical clone starts, and the original resumes. It acknowledges commits until its next request to etcd.
  During an outage of etcd it did so throughout, and now for about 4 s. If the clone includes the memory, both keep serving.
- Cause: [The lease](../server-identity.md#a-lease-against-clones) relies on `CLOCK_BOOTTIME`, and on an incarnation in memory.
- Fix: Partial. Two inputs now void the lease until etcd confirms it:

  | Input | Result |
  |---|---|
  | What a gateway knows | Built. A gateway presents the latest owner's epoch that it has seen at each login and resumption. So once it has used the clone, no session that it opens on the original commits there. |
  | What the peers know | Built. A successor announces its incarnation to four peers before it serves, and each renewal asks them. This ends the extensions during an outage of etcd, unless those peers are down, or have restarted while the clone is down. |
  | A gateway's clock in each request | Not built. Monotonic clocks need an earlier sample from the same gateway process, and a step of a wall clock during an outage of etcd would stop every account with one copy. It adds only the gateways that have not used the clone. |
  | The VM Generation ID, or the disruption marker of `vmclock` | Not built. They are meant for snapshots and migrations, and no test here can make a hypervisor change them; the test machine has no `/dev/vmclock0`. They remain the only inputs that could reveal a clone of the memory. |

  In the test, a client of the original itself commits at the instant of the resumption. The original has then received no message, and its clocks show no pause, so it cannot tell this run from one without a pause.
  Only a round trip before each acknowledgement would prevent that, which is what a second copy does.
- Test: `tests/simulator/test_open_bugs.py`, with `OriginalWithStoppedClocksDoesNotServeBesideItsClone`, is expected to fail. `ReplacementTest.PeerEndsTheLeaseOfAnOriginalWithStoppedClocks` and
  `GatewayThatHasUsedTheCloneEndsTheLeaseOfTheOriginal` cover the two inputs. No test clones the memory, and no real machine was paused.
- Cost: One more request to each peer for a renewal, which only an outage of etcd needs. Release 0.4.0 refuses it, which counts as no answer.
