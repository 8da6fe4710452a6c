# A long script stopped if its client disconnected after the first reply

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: an independent check
- Symptom: A driver returned with the first reply of a multi-statement command, and the application closed the connection. Of 30,000 inserts, 8,938 ran. MariaDB runs all. Release 0.4.0 has the bug.
- Cause: The replies are flushed every 48 KiB, and a closed client then ended the command. Only [a call](call_is_rolled_back_after_its_first_result.md) tolerated that.
- Fix: From its first flush on, a script tolerates a closed client too. Each flush between statements restarts the 2 s for which writes are discarded, since a script is finite. So does each call's first flush; without that, a script of calls with small results stopped after 2 s. The restart no longer clears the tolerance for a moment, in which the check for closed clients could have ended the script.
- Test: `tests/integration/test_disconnected_calls.py::test_long_script_finishes_after_its_client_has_closed`, `test_script_with_calls_finishes_after_its_client_has_closed`
- Cost: After its first reply, only `KILL` stops such a script, as in MariaDB.
