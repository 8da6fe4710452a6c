# A repeated SET GLOBAL was applied twice

- Status: fixed
- Kind: promise
- Reproducer: the test below
- Found by: reading the design of account defaults
- Symptom: Inside a transaction or beside session assignments, `SET GLOBAL n = @@global.n + 1` added 2 if the account changed
  owner, or the reply was lost, after the statement's commit.
- Cause: The value was committed in a separate transaction without a receipt, so the next attempt could not tell that it had been.
- Fix: That commit stores the session, the statement's number and the previous values. Another attempt reads those values, and
  skips the write.
- Test: `tests/unit/mysql_failover/statement_steps_test.cpp::RepliesAndRowsAreTrue/AccountDefaults_LostReply`
- Cost: the entry of the defaults grows by the previous values of up to 100 sessions
