# An original whose clocks a hypervisor has stopped serves beside its clone

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: an independent check of [the fix for suspensions](suspended_original_serves_beside_its_clone.md)
- Symptom: An account has one copy. A hypervisor pauses its machine with all clocks, an identical clone starts, and the original resumes. It acknowledges commits until its next request to etcd,
  or throughout an outage of etcd. Likewise if the clone includes the memory.
- Cause: [The lease](../server-identity.md#a-lease-against-clones) relies on `CLOCK_BOOTTIME`, and on an incarnation in memory.
- Fix: None yet. The first argument said that the original has the same inputs with and without the pause. The check did not agree, since the server ignores these inputs:

  | Input | Reveals | Limit |
  |---|---|---|
  | The VM Generation ID | A clone of the memory, which can then take a new incarnation | Not every hypervisor has it, and a plain pause does not change it |
  | The disruption marker of `vmclock` | A pause | Needs a recent kernel and hypervisor |
  | A gateway's clock in each request | A pause | Covers only clients of gateways, and changes the protocol |

  None of them has been built or tried. The first two need a hypervisor for their tests.
- Test: `tests/simulator/test_open_bugs.py`, with `OriginalWithStoppedClocksDoesNotServeBesideItsClone`, is expected to fail. No test clones the memory.
- Cost: none
