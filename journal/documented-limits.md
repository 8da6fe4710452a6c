# Documented limits, reread for loss under default settings

A warning is no fix. Each warning and limit in the README and `docs/` was reread for a wrong result, a loss
or a leak under default settings. The verdicts are model-labelled. Those on SQL are in
[the differences from MariaDB](mariadb-differences.md).

## Faults, now fixed

| The docs of `24c602a` said | Fix |
|---|---|
| File formats may change freely | Versions are refused or migrated; `tests/upgrade` |
| Until the last deployment step, every certificate can write to etcd | Servers enable access control before they store anything. That left an empty etcd open, and leases and compactions always, so a gateway's certificate now has no client usage, and the gateway reads through servers. Forwarding its requests after a filter was rejected: etcd would act on fields that our schema does not know. |
| A clock that stops can allow stale reads | Reads are confirmed with the standby |
| Accepting a restored directory deletes the copies that it does not name | They are set aside; `directory rebuild` |
| A server with copies and no matching registration refuses to start | It waits for a rebuild; a registration remembers earlier disks |
| A copy with a damaged change log is quarantined and rebuilt | It stays until its replacement is checked |
| With a damaged change log, an account cannot be copied | It is copied, and regains its standby |
| 1 GiB of history for each database, whatever its age | The last day is spared |
| A restored account has only its main login, with the snapshot's password | Logins return, with their latest passwords |
| A failover closes connections whose commit is in doubt | The gateway looks the outcome up |
| A move rolls back spilled transactions, and drops spilled temporary tables | They are carried |
| The privileges of matching patterns add up | The most specific grant applies |
| A view's definer becomes its creator | It is kept |
| `account drop` is final | A grace period, and `account undrop` |
| A request for a cursor is declined | Real cursors |
| `account create` reads a line of standard input | More than one line is refused |
| The import guide dumped a live account, without routines and events | The guide stops writes first, and includes both so that they fail loudly. A live import remains to be built. |

## Limits that remain

| Limit | Verdict |
|---|---|
| A restored etcd backup is noticed only by a server that saw a later state | Needs an operator's step that the guide forbids, and the account's current servers to be down |
| A clock that was wrong before, at and after a restore's time | Undetectable from the history; `--to-sequence` is exact |
| The row count of a write in an open transaction on a replaced owner | That transaction cannot commit, and its replay reports a different count as error 1213 |
| Damage to the WAL's last group, or a disk image under 5 s old | The default second copy covers both |
| History beyond the disk budget is removed early | Disk use must be bounded; it is logged and counted |
| A shell loop over exactly two names gives `account create` the second as a password | Indistinguishable from a piped password. The command now says that it read one. |
| The `mariadb` client sends nothing of a dump with lone CR line ends | The server never sees the text; MariaDB behaves alike |
| `localhost` matches a local client of any server or gateway | Applications reach the cluster that way, and still need the password |
| Snapshot files are not encrypted | They have mode 0600, like the data files |
| Any server's key reaches every account | Any server can come to hold any account |
| MySQL clients need no TLS | The default address is loopback; `sql.require_tls` and `REQUIRE SSL` exist |

Every other limit ends in an error that names its cause.
