# An import misses an administrator's write with `sql_log_bin=0`

- Status: open for a table that exceeds the switch's 2 MiB and also has a logged write or no reliable `UPDATE_TIME`, and otherwise fixed
- Kind: loss
- Reproducer: the test
- Found by: a documented limit, and a follow-up of suspected bugs
- Symptom: An administrator writes with `sql_log_bin=0` between a table's comparison and the switch. The import completes, and tenantdb lacks the write.
- Cause: After the comparison, only the binlog tells what has changed. The variable needs `SUPER` or `BINLOG ADMIN`, so no customer can do this.
- Fix: Under the table lock, the switch compares up to 2 MiB of tables again [by checksums](import_fails_on_slow_link.md), first those with a new `UPDATE_TIME`. Any other table whose `UPDATE_TIME` has changed without a logged write to its foreign key group is compared again outside the lock. A new table or `CREATE_TIME` also starts another round. For a large table with both kinds of write, no signal was found. `UPDATE_TIME` has whole seconds, logged writes change it too, Aria sets it late and `MEMORY` never. InnoDB's `MODIFIED_COUNTER` counts rolled-back rows, and returns to 0 when statistics are computed. Three options were rejected without a build: hashing everything under the lock makes the pause proportional to the account's size; hashing the sealed source finds the difference only once tenantdb has taken writes, and makes the command wait for the seal; `userstat` changes a global setting, and its counters have no binlog position.
- Test: `tests/imports/test_unlogged_writes.py`. The case `test_unlogged_write_to_a_large_table[InnoDB-True]` is expected to fail.
- Cost: Three more requests within the pause, two of which compute checksums of up to 2 MiB. While they still transferred the rows, with 48 idle tables at a load average of 50, alternating runs paused for 98, 83 and 79 ms before, and 113, 133 and 116 ms after.
