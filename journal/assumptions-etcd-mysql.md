# Assumptions about etcd and the MySQL protocol

The problem: the directory client and the wire protocol are our own code, and tests show only the
cases that they reach. A model that did not write that code listed its assumptions
at `8602d3f` and read each against the source. MySQL cases were also sent, packet by packet, to
tenantdb and to MariaDB 10.11: 132 replies each.

## etcd

Source: `etcd-io/etcd` at tag `v3.4.23`, the version in Debian 12. Paths are relative to it.

| Assumption | Source opened | Verdict |
|---|---|---|
| The field numbers of `api.proto` | `etcdserver/etcdserverpb/rpc.proto`, `mvcc/mvccpb/kv.proto` | All agree; `EQUAL` is 0 |
| An absent key compares equal to revision 0 | `etcdserver/apply.go`, `applyCompare` | Agrees |
| The header's revision is that of the transaction's puts; a failed one reads the state that it compared | `apply.go`, `Txn` | Agrees |
| 128 conditions and 128 operations in each branch | `api/v3rpc/key.go`, `checkTxnRequest`; `embed/config.go` | Agrees: the limit applies to the longest list. We send at most 128 reads or 125 writes. |
| A transaction may write a key once | `key.go`, `checkIntervals` | Agrees; `write_accounts` separates equal names |
| Requests are small enough | `embed/config.go` | 1.5 MiB; ours hold at most 25 records |
| `more` means that the limit cut the range; limit 0 is all | `apply.go`, `Range` | Agrees |
| A limit makes a range cheap | `mvcc/kvstore_txn.go`, `mvcc/index.go` | **No:** the index is walked to the range's end, under a lock that blocks writes. The unbounded ranges are `account list` and the readiness check of `cluster up`; servers list only servers and their own copies. |
| Reads are linearizable | `v3_server.go`; `CHANGELOG-3.4.md` on `main`; issue 20418 | **Mismatch E1** |
| Only `InvalidArgument` proves that a write did not apply | `rpctypes/error.go`; `quotaApplierV3.Txn` | Agrees: "space exceeded" can follow an applied write |
| Any error may be retried at once at the next member | `processInternalRaftRequestOnce` | Safe, but **mismatch E2** |
| A write that timed out or was cancelled may still apply | The same | Agrees |
| etcd's own timeout is below 8 s | `etcdserver/config.go`, `ReqTimeout` | 5 s and two election timeouts: 5.6 s |
| Reads work at the quota | `etcdserver/quota.go` | Agrees: a transaction without puts costs nothing |
| Compaction cannot fail a request; leases and watches do not matter | `rangeKeys`; `api/v3compactor/periodic.go` | Agrees: we name no revision, and use neither |
| A heartbeat of 30 ms allows an election timeout of 300 ms | `embed/config.go` | At least five heartbeats are required |
| A restored backup has lower revisions | `CHANGELOG-3.4.md`, v3.4.27 | Not with `--bump-revision`, which raises the store's revision. We compare keys' own revisions; that combination was not run. |

**E1.** Before 3.4.42, a member can answer a linearizable read with old data after a process pause.
Ownership is safe, since only a compare-and-swap grants it, and older records are ignored. But an
*absent* key carries no revision, and three callers trusted it: `TrackedRecord::observe` and
`load_controllers` delete the copy, and `find_free_login` gives the login away. The window is an
account created just before the pause. Read in the source, not reproduced.
Since `d62150b`, a process refuses a read that is older than any answer that it has had. A read can
still be older than a record learned from a peer, or than another process's write.

**E2.** "Too many requests" means that 5,000 committed entries await their application, and comes
before the proposal. The client answered it with up to five more attempts without a delay. Each
resent write is another Raft entry, and in 3.4 every request copies the backend's read buffer
(`ConcurrentReadTx`).
`1ba8cad` limits each process's requests by their latency; [the fleet entry](fleet.md) has the runs.

## MySQL protocol

Sources: MariaDB's `sql/sql_prepare.cc` (`0016fcf`); Connector/C `v3.3.10`; Connector/J (`8e08d7c`);
Connector/Node.js (`d1a212a`); the `COM_CHANGE_USER` pages of MariaDB and MySQL 8.4.

| Assumption | Source opened, or comparison | Verdict |
|---|---|---|
| Capability and status bits; messages of at most 511 bytes | `mariadb_com.h` | Agree. It has no `CLIENT_DEPRECATE_EOF`; that bit was not read. |
| Without bit 0, a client reads MariaDB's extended capabilities, which are zero | `mariadb_lib.c` | Agrees |
| The text of an OK packet has a length prefix | `ma_read_ok_packet` | Agrees |
| Layout of the reply to `COM_STMT_PREPARE` | `send_prep_stmt` | Agrees |
| Layout of `COM_CHANGE_USER`; OK is a valid reply | Both manuals | Agrees with MariaDB; MySQL always switches the plugin |
| A cursor may be declined | `mariadb_stmt.c` | Agrees: the client tests `SERVER_STATUS_CURSOR_EXISTS` |
| Integer, float, decimal and temporal parameters; long data precedes the NULL bitmap | `set_param_*`, `insert_params`; compared | Agree. A `TIME` over 838 hours is an error here, and is clamped there. |
| `COM_RESET_CONNECTION`, `COM_SET_OPTION`, empty commands | Compared | Equal |
| All string parameters are text in the client's character set | `setup_conversion_blob`; compared | **Mismatch M1** |
| Clients name only statement ids that they have received | `find_prepared_statement`; all three connectors | **Mismatch M2** |
| Any collation id of the handshake can fall back to the default | Compared | **Mismatch M3** |
| A NUL cannot end a query; `CLIENT_IGNORE_SPACE` needs no action | Compared | **Mismatch M4** |
| A `BIT` parameter can be a string | Compared | Differs: MariaDB reads it as NULL |
| A `DATE` parameter can be a string | Compared | Differs: `? + 0` is 2021, not 20210203. The manual lists it. |

Not read: framing at 16 MiB, TLS negotiation and the password exchange, which `tests/integration/`
runs against real drivers; and binary rows, which it reads with them.

| | Difference | Result |
|---|---|---|
| M1 | A `BLOB` parameter is binary. `? = 'A'` was true for `a`, and with `latin1` its bytes were converted on their way into a `utf8mb4` column. | Fixed in `9013dd1` |
| M2 | Id `0xFFFFFFFF` means the last prepared statement, and got error 1243. The C and Java connectors send it only with the bulk capability, but Node's does whenever the version is MariaDB's. | Fixed in `9013dd1` |
| M3 | A client that announced `gbk` was read as `utf8mb4`. | Refused since `9013dd1` |
| M4 | A trailing NUL was error 1064, and the flag did not set the SQL mode. | The NUL is accepted since `9013dd1`. The flag is still ignored. |

The comparison was repeated at `1df2157`; only the differences named here as open remained.

A wrong guess: collation id 255 gives another collation than in MariaDB, which does not know it. That
is the intended alias of MySQL's `utf8mb4_0900_ai_ci`.
