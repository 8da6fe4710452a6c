# A restart of the standby leaves idle accounts without an owner

- Status: open
- Kind: availability
- Reproducer: the test
- Found by: reading, after [the fleet](../fleet-time-tables.md) took 44 s for the last takeover of 26,220 accounts
- Symptom: An owner is lost for good, and its standby's server restarts before it has taken over all idle accounts. The others do not serve until `account recover --lost-server`, which loses nothing.
- Cause: A restarted copy may come from an old image of its disk, so it takes over only after a comparison with the owner. That holds for any restart before a takeover,
  but `WritePacer` stretches the time from 7 s to 44 s at that size.
- Fix: None. The options were judged by reading, and none was built:
  - Without pacing, [waiting clients queue behind the idle accounts' writes](../waiting-clients.md) in every loss of a machine, and 7 s remain.
  - The registration's watermark proves too little: the standby may have acknowledged commits after it.
  - One write for all accounts could close the window. The standby would record that the owner's process has ended, with its own WAL position after it closed that process's feeds.
    After a restart with at least that position, a copy that was current then, and whose record still names that process, is complete. That needs a durable list of the current copies,
    a rule for an owner that was only silent, and the model check.
- Test: `SecondCrashTest.RestartedStandbyCompletesTheTakeoversOfIdleAccounts`, whose last check is expected to fail
- Cost: None.
