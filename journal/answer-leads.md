# Leads and admitted limits in results and access

Verdicts on the remaining suspected bugs in SQL, and on limits that `c7f2cd31` admitted. "Run" means real servers, and for SQL also MariaDB 10.11.
The verdicts are model-labelled.

## SQL

| Lead | Tried | Verdict |
|---|---|---|
| Seed 9104073: a quotient that prints as 0 equals a text only in MariaDB | Run and reduced | MariaDB rounds the quotient beside `DATE_FORMAT` or `FROM_UNIXTIME`, and not beside `CONCAT` of the same call. Kept; `test_mariadb_defects.py` has it. |
| Error 1037 for a writing `IN (subquery)` or a recursive `UNION` | Run with 62,500 rows under 4 MiB | Confirmed, and a documented limit. The error names the limit, and the tables' checksums stay the same. |
| Imported views work without a definer | Run with a restricted login | [Fixed](bugs/import_lends_privileges_to_missing_definer.md) |
| A restore brings back `autocommit = 0` | Run with a snapshot of 0.4.0 | [Fixed](bugs/restore_revives_refused_defaults.md) |
| `get_range_size` keeps a `thread_local` across a read | Read | Fixed earlier: it looks the entry up again |
| A multi-table `UPDATE` reads an earlier assignment | Six join forms, with both forced orders | All agree. The result can still differ where the two planners choose different orders. |

## Computing every `VIRTUAL` column for its readers

A build that did so showed [a bug](bugs/recomputed_virtual_column_is_no_column.md) in the columns that were already computed that way. With its fix, that build passed
`tests/differential` and the query scripts. It is enabled only for tables of 0.3.0 and earlier, because it costs an evaluation for each read.

## Admitted limits

| Limit | Verdict |
|---|---|
| Commits under `commits_alone` are lost with the owner's disk | Remains. Without a second server, the choice is one disk or no writes; `allow_commits_alone = false` selects the latter. |
| A cut-off only owner acknowledges commits after a forced recovery | Remains. No message reaches it, and the operator has accepted the loss. |
| Change logs that are damaged on every copy | Remains. No record is left but the archive's; the tables stay. |
| `restore --to-time` under a clock that was always wrong | Remains. The commits' times are the only record of time. |
| Sizes of a closed copy lack its deferred commits | Remains, for at most 256 KiB in `top --by-size`. `account list` has no sizes. |
| Any server's key reaches every account; some etcd versions need the role `root` | Remain. Any server can come to hold any account, and the second is etcd's rule. |
| A gateway certificate of an earlier release | etcd denies it every key (`test_gateway_certificate_of_an_earlier_release_cannot_use_etcd`). An etcd without access control still accepts it until it is revoked. |
| `restore` under a reserved name | Fixed earlier (`test_undrop_and_restore_refuse_a_reserved_name`). No list can have an administrator's personal user name. |
| Revocation needs restarts | Fixed earlier for new connections to servers (`test_sighup_reloads_valid_certificates_only`). Open connections and etcd need the restart. |
| `localhost` matches a local client of any server; TLS and encryption are optional | Remain. The password is still needed, and TLS and encryption need certificates or keys from the operator. |
| The second of two names becomes a password | [Fixed for files](bugs/last_name_of_list_becomes_password.md) |
| An old owner refuses a new table, or a session with a temporary table | Not with 0.4.0 (`tests/upgrade/test_rolling_upgrade.py`), except for [another division scale](bugs/table_expressions_ignore_div_precision_increment.md) |
| The count of syncs ran without the archive | Fixed earlier: it runs with the archive |
