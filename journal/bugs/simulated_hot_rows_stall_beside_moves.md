# Two simulator seeds stall transactions on hot rows for just over 2 s

- Status: open
- Kind: promise
- Reproducer: `tenantdb-simulator --seed 1843`, and `--seed 6919 --variation 3`, built from the commit that adds this record
- Found by: the simulator
- Symptom: Without a fault, a transaction takes 2.26 s and 2.03 s. No role changes.
- Cause: Both scenarios are close to [an overload](simulated_transaction_exceeds_stall_bound.md): arrivals do not wait, and all use one account's hot rows. The time passes in lock queues, and no cutover pauses for 10 ms.
  In seed 1843, deadlocks rise from 10 to 70 a second after 1.4 s, and the queues drain only after the arrivals end. In seed 6919 they rise from 3 to 25 a second, and the last move then copies a snapshot for 1 s.

  | Stalls in 20 variations | With moves | Without moves | At half the arrival rate |
  |---|---|---|---|
  | Seed 1843 | 2 | 1 | 0 |
  | Seed 6919 | 1 | 0 | 0 |

  So seed 1843 stalls by its load alone, which the runner's five control runs miss. For seed 6919 these counts cannot tell whether the copy's share of the link decides. The waits were not traced lock by lock.
- Fix: None, and the check is unchanged.
- Test: `simulator_stall_bound_3` and `simulator_stall_bound_4` require both seeds to pass with moves at half the arrival rate. None is marked as expected to fail, since nine of ten schedules pass, and any change alters the schedule.
- Cost: A large sweep can still report such a seed.
