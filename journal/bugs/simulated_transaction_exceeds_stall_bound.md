# Two simulator seeds offered an account more load than it could serve

- Status: no bug
- Kind: promise
- Reproducer: `tenantdb-simulator --seed 32000980`, built from `fa871b1`
- Found by: the simulator
- Symptom: Of seeds 32000001 to 32010000 at `953612d`, 32000980 stalled a transaction for 2.26 s and 32008703 for 2.06 s. Two others
  counted as overloaded, and 9,996 passed.
- Cause: Arrivals do not wait for earlier transactions, and the check times whole transactions, including their waits for the hot rows.
  An independent check varied both scenarios. The first stalled in 25 of 30 runs with moves and in 25 without; the second in 8 of 200
  and in 5 of 200. Neither stalled in 30 runs at half the arrival rate. In a failing run of the first, no cutover that was inspected paused for even 1 ms. So the
  load causes the stall, and P3 holds. The runner repeats a scenario only five times without moves, which can miss a marginal overload.
- Fix: None, and the check is unchanged. The waits were not traced lock by lock.
- Test: `simulator_stall_bound_1` and `simulator_stall_bound_2` require both seeds to pass with moves at half the arrival rate. A second check,
  on later code, confirmed the verdict: of 20 variations of the first seed, 14 stalled with moves (up to 2.8 s), 18 without (3.0 s), and none at half the rate.
- Cost: A large sweep can still report such a seed, which then needs the same comparison.
