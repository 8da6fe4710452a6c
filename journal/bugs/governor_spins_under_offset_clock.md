# The governor spun at real-time priority if a preloaded library set the clock back

- Status: fixed
- Kind: hang
- Reproducer: `suspended_owner_serves_stale_read.py`, three copies on one CPU
- Found by: one timeout of that reproducer in 362 runs
- Symptom: The reproducer imitates a paused machine with a library that sets the process's monotonic clock back by 2 s. The thread `governor` then used 95% of a CPU under `SCHED_RR`, and starved every other program on it.
- Cause: A thread's wait passed its deadline to the kernel as an absolute time. On the kernel's clock that had passed, so each timed wait of under 2 s returned at once, and its caller waited again.
  The governor demotes other threads that spin, but not itself. A real pause stops both clocks, and so does not cause this.
- Fix: The wait passes a relative timeout, as the event loops do.
- Test: `tests/integration/test_real_time.py::test_governor_sleeps_if_a_library_sets_the_clock_back`
- Cost: One read of the clock for each timed wait of a thread.
