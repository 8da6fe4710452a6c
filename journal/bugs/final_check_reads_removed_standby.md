# The simulator's final check read a standby that had been replaced meanwhile

- Status: fixed
- Kind: test
- Reproducer: `tenantdb-simulator --seed 1400`
- Found by: a sweep of seeds
- Symptom: The check failed with "the account has left this server".
- Cause: It reads the record once, and then each standby. A slow disk's measured delays outlast the fault, so the owner removed that standby 0.6 s after the faults had ended.
  When the read failed, the account had both its standbys again, and the removed one had rightly deleted its copy.
- Fix: After that error, and only if the account's epoch has changed during the check, the simulator waits for convergence and repeats the whole check once.
- Test: `simulator_removal_during_final_check`
- Cost: None.
