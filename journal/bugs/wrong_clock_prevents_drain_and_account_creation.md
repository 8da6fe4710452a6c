# A wrong clock made `drain` and `account create` find no server

- Status: fixed
- Kind: availability
- Reproducer: The command line's clock is five minutes ahead of the servers'.
- Found by: a test of the changes to witnesses
- Symptom: `no other server accepts accounts` and `no server accepts accounts`, although all were running.
- Cause: Both compared a registration's date with the command's own clock. [The earlier fix](wrong_clock_prevents_new_standby.md) covered only the servers.
- Fix: If no registration is recent, a server with capacity counts once it answers.
- Test: `tests/faults/test_wrong_clock.py`
- Cost: Such a command may wait for servers that are down before it fails.
