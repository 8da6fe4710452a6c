# Two simulator seeds stall transactions on hot rows for over 2 s

- Status: open
- Kind: promise
- Reproducer: `tenantdb-simulator --seed 1843`, and `--seed 6919 --variation N`; which schedules stall changes with the code
- Found by: the simulator
- Symptom: Without a fault, a transaction takes 2.26 s, and 2.0 to 2.8 s. No role changes.
- Cause: Both scenarios are close to [an overload](simulated_transaction_exceeds_stall_bound.md): arrivals do not wait, and all use one account's hot rows. The time passes in lock queues, and no cutover of the two traced runs pauses for 10 ms.
  In seed 1843, deadlocks rise from 10 to 70 a second after 1.4 s, and the queues drain only after the arrivals end. In seed 6919 they rise from 3 to 25 a second, and the last move then copies a snapshot for 1 s.

  | Variations that stall | With moves | Without moves | At half the arrival rate |
  |---|---|---|---|
  | Seed 1843 | 2 of 20 | 1 of 20 | 0 of 20 |
  | Seed 6919 | 7 of 100 | 0 of 100 | 0 of 20 |

  So seed 1843 stalls by its load alone, which the runner's five control runs miss. **In seed 6919 the moves decide, which breaks P3.**
  Longer commits during a copy would lengthen the lock queues, but whether the copy's share of the link or the throttle causes that was not traced.
- Fix: None, and the check is unchanged.
- Test: `simulator_stall_bound_3` and `simulator_stall_bound_4` require both seeds to pass with moves at half the arrival rate. `simulator_stall_beside_moves` runs 20 variations of seed 6919 and is expected to fail.
- Cost: A large sweep can still report such a seed.
