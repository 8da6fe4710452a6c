# `SHOW` read its columns' types after they were freed

- Status: fixed
- Kind: crash
- Reproducer: the test
- Found by: a crash of `mysql_failover_test`
- Symptom: `SHOW COLUMNS` sometimes ended the process with `SIGSEGV`. No release has it.
- Cause: A regression of `2b29727`. `ResultTable::send_columns` freed the columns, which a sink uses until the last row.
- Fix: Its caller keeps them.
- Test: `tests/unit/mysql_failover/statement_steps_test.cpp::RepliesAndRowsAreTrueAfterASecondFault`, whose script `SessionSettings` crashed within 150 repetitions
- Cost: None.
