# An import misses an administrator's write with `sql_log_bin=0`

- Status: open
- Kind: loss
- Reproducer: the test
- Found by: a documented limit, and a follow-up of suspected bugs
- Symptom: An administrator writes with `sql_log_bin=0` between a table's comparison and the switch. The import completes, and tenantdb lacks the write.
- Cause: After the comparison, only the binlog tells what has changed. The variable needs `SUPER` or `BINLOG ADMIN`, so no customer can do this.
- Fix: None. Two signals were tried on MariaDB 10.11. `UPDATE_TIME` has whole seconds, and stayed equal across such a write; logged writes change it too. InnoDB's `MODIFIED_COUNTER` counts rolled-back rows, and returns to 0 when statistics are computed. Hashing under the lock would make the pause proportional to the account's size. Hashing the sealed source would find the difference only once tenantdb has taken writes. Neither was built.
- Test: `tests/imports/test_rows.py::test_unlogged_write_after_the_comparison`, expected to fail
- Cost: None.
