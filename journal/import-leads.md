# Leads about the import

Each row is a suspected or known bug of `c7f2cd31`, with its verdict and what was tried. The source was MariaDB 10.11.19, and the tests are in `tests/imports/`.
"The matrix" is [`test_switch_matrix.py`](import.md#the-switch-under-changes-and-faults).

| Lead | Verdict |
|---|---|
| A reserved account name gives "Access denied" | [Already fixed](bugs/import_check_misreports_reserved_name.md) |
| A `FLOAT` default is cut to 6 digits | [Already fixed](bugs/import_rounds_float_defaults.md). One that rounds beyond its range is [fixed](bugs/rounded_float_default_blocks_import.md) too. |
| Comments of `latin1` routines and events are garbled | [Fixed](bugs/import_misreads_latin1_event_names_and_comments.md), with names, return types and definers, also in `cp1251` and `sjis` |
| A login with `MAX_USER_CONNECTIONS -1` is enabled | Already fixed (`test_logins_without_access_at_the_source_get_none`) |
| `FLUSH TABLES WITH READ LOCK` during the seal stalls a neighbour | True, and documented. With 200 tables a neighbour's insert took 10.2 s instead of 2 ms. MariaDB queues all writers behind that statement, which waits for the seal's table lock. Releasing the lock early would let writes into unsealed tables, and killing the statement would fail a backup. |
| `close_sessions` kills another customer's login of the same name | Not a bug. All hosts of a name belong to the account, so such a login is a blocker, and its session stays (`test_login_of_the_same_name_at_another_host_is_not_closed`). |
| MariaDB 10.6 and 11.x as the source | Not tried. conda-forge has only MariaDB's connectors, and Debian 12 only 10.11. |
| A power loss of the source with `sync_binlog=0` | No fault found. The source was killed and its binlog cut before the copy's position, and all rows arrived (`test_power_loss_that_truncates_the_binlog`). InnoDB's files kept their writes, and a cut after the switch was not tried. |
| An event is running at the switch | As documented: its session is closed, its committed rows arrive, and it does not run again (`test_running_event_ends_at_the_switch`). |
| A database is created through a wildcard grant during the pause | No fault, at any step of the matrix. The import refuses, and the source serves. |
| Anonymous rows of `mysql.db` | [Already a blocker](bugs/import_ignores_grants_to_public.md) |
| Rows over `max_allowed_packet` | The import refuses with the table's name, before the switch (`test_large_rows`). |
| TLS to either side | No fault (`test_tls_on_both_sides`) |
| `--skip-character-set-client-handshake` | [Fixed](bugs/import_ignores_skipped_charset_handshake.md): a blocker |
| `--on-switch` runs before the source is identified | Reproduced, and [fixed](bugs/import_runs_switch_command_for_other_source.md) |
| A view whose definer matches no login works after the import | It works only for a reader with privileges on its tables, and the import warns. That it lent the main login's privileges is [fixed](bugs/import_lends_privileges_to_missing_definer.md), also [for `root` and the account's name](bugs/import_lends_privileges_to_missing_root_definer.md). |
| A skipped login with DDL privileges is refused, although the seal should stop it | Stays [a blocker](bugs/skipped_login_truncates_sealed_table.md). No trigger fires for DDL, and the documented grants cannot revoke a single privilege. Locking the login would stop its other databases. `test_shared_login_blocks_until_it_is_skipped` replaces the reproducer: it requires the refusal, and after the remedy a refused `TRUNCATE` and equal rows. |
| KB13: an administrator writes with `sql_log_bin=0` | Reproduced, and [fixed except for large tables with logged writes](bugs/import_misses_unlogged_write.md) |
| KB13: an administrator runs DDL after the switch | True. The matrix shows that DDL and grants arrive up to the last read of their kind. MariaDB cannot refuse an administrator's DDL in one database, and the command has ended by then. |
| KB14: the source restarts before the seal is complete | True. In the matrix the customer's logins stayed locked, and a repetition completed the seal. It reports an administrator's write (`test_late_write_of_an_administrator_is_reported`). No lock outlasts a restart, and [earlier triggers were rejected](import.md#the-fence). |
| KB53: an interruption between the fence and the opening leaves neither side serving | True, by design: neither server can learn the outcome without the command, and a guess could open both. In the matrix the command resolved every other fault by itself, and one repetition resolved its own death. |
| KB73, KB99: WordPress retries the old server | True. With its default `reconnect_retries`, `test_no_comment_is_lost` passed: no comment was lost, the site accepted comments again after 6 s, and the test took 125 s. The retries are in the PHP request, and only an accepted login at the source would end them. The test turns them off to stay short. |
