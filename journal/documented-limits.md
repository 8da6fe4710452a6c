# Documented limits, reread for loss under default settings

A warning is no fix. Each warning and limit in the README and `docs/` was reread for a wrong result, a loss
or a leak under default settings. The verdicts are model-labelled. Those on SQL are in
[the differences from MariaDB](mariadb-differences.md).

## Faults, now fixed

| The docs of `24c602a` said | Fix |
|---|---|
| File formats may change freely | Versions are refused or migrated; `tests/upgrade` |
| Until the last deployment step, every certificate can write to etcd | Servers enable access control before they store anything |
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
| A request for a cursor is declined | Real cursors |
| `account create` reads a line of standard input | More than one line is refused |
| The import guide dumped a live account, without routines and events | The guide stops writes first, and includes both so that they fail loudly. A live import remains to be built. |

## Limits that remain

| Limit | Verdict |
|---|---|
| An empty etcd accepts a gateway's certificate until the first server reaches it | **Open.** Gateways must read etcd, and without access control etcd cannot tell reading from writing. Closing it needs gateways that read through servers, which changes their configuration. |
| A restored etcd backup is noticed only by a server that saw a later state | Needs an operator's step that the guide forbids, and the account's current servers to be down |
| A clock that was wrong before, at and after a restore's time | Undetectable from the history; `--to-sequence` is exact |
| The row count of a write in an open transaction on a replaced owner | That transaction cannot commit, and its replay reports a different count as error 1213 |
| Damage to the WAL's last group, or a disk image under 5 s old | The default second copy covers both |
| History beyond the disk budget is removed early | Disk use must be bounded; it is logged and counted |
| `account drop` is final | An explicit command. A grace period remains to be built. |
| A shell loop over exactly two names gives `account create` the second as a password | [Refused for a file](bugs/last_name_of_list_becomes_password.md); in a pipe, indistinguishable from a password. The command now says that it read one. |
| The `mariadb` client sends nothing of a dump with lone CR line ends | The server never sees the text; MariaDB behaves alike |
| `localhost` matches a local client of any server or gateway | Applications reach the cluster that way, and still need the password |
| Snapshot files are not encrypted | They have mode 0600, like the data files |
| Any server's key reaches every account | Any server can come to hold any account |
| MySQL clients need no TLS | The default address is loopback; `sql.require_tls` and `REQUIRE SSL` exist |

Every other limit ends in an error that names its cause.

## Contradictions between the documents of `f901cce`

A review found 20. Each was settled by reading the code.

| Subject | What holds |
|---|---|
| etcd in a cutover; a start without etcd | A cutover needs no etcd. A server's start waits for it, and a move's start fails after 10 s. |
| One pause; transactions of any size; snapshot age | A fence can be lifted and repeated. [Moves](../docs/moves.md) has the limits of what is carried. |
| Damaged records; the last day's history; setting names; opening an account | As in [storage](../docs/storage.md): no copy applies a damaged record, and only size limits remove young history. |
| 2 s after a failure; commits in flight | A hung disk takes `disk_timeout`, and closes the connections that are committing. |
| Undoing one statement | The target is the preceding commit's sequence, and the result lacks later commits. |
| Statement memory; result size; large commits; event loops | [Isolation](../docs/isolation.md) has the limits. Those on rows and on total memory are different ones. |
| Zero as a limit | It allows nothing in `account limits`, and removes the limit in the configuration. |
| Rolling upgrade | It works from `f901cce` on. |
| Independence of servers | [Clients](../docs/clients.md#failures) lists the errors. |
| A lost standby during a move | It is replaced after `rebuild_delay`, without waiting for the move. |
