# A statement that crashed its owner also crashed the standby

- Status: fixed
- Kind: crash
- Reproducer: `tests/faults/planted_crash.cpp`
- Found by: The review of the root causes.
- Symptom: The gateway repeated the statement on the new owner, and all accounts of both servers stopped.
- Cause: Nobody could tell such a crash from any other loss of the owner, after which a replay is right.
- Fix: The handler of fatal signals has another thread send a hash of the account and the statement to the
  standby, which refuses it for 60 s. That also covers a client's retry, which a rule in the gateway would
  not. The hash at first covered the exact text, so a retry with other literals crashed the standby. It now omits literals,
  the lengths of their lists, comments and letter case. A process that the kernel kills cannot report anything, and no other
  process can tell that from a lost machine; the memory limit prevents such a kill, and a gateway repeats no statement that has lost two owners.
- Test: `tests/faults/test_crashing_statements.py::test_standby_refuses_the_statement` and `test_standby_refuses_the_statement_with_other_literals`
- Cost: A crashing process lives for up to 2 s longer. A harmless statement that was running when an unrelated
  check failed is refused too, with any literals. During an upgrade from 0.4.0, servers of different releases do not recognize each other's hashes.
