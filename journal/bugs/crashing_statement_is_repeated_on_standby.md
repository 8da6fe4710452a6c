# A statement that crashed its owner also crashed the standby

- Status: fixed
- Kind: crash
- Reproducer: `tests/faults/planted_crash.cpp`
- Found by: The review of the root causes.
- Symptom: The gateway repeated the statement on the new owner, and all accounts of both servers stopped.
- Cause: Nobody could tell such a crash from any other loss of the owner, after which a replay is right.
- Fix: The handler of fatal signals has another thread send a hash of the account and the statement to the
  standby, which refuses it for 60 s. That also covers a client's retry, which a rule in the gateway would
  not. A statement with other literals, or a kill by the kernel, is not covered.
- Test: `tests/faults/test_crashing_statements.py::test_standby_refuses_the_statement`
- Cost: A crashing process lives for up to 2 s longer. A harmless statement that was running when an unrelated
  check failed is refused too.
