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
| Capability and status bits; messages of at most 511 bytes | `mariadb_com.h` | Agree |
| Without bit 0, a client reads MariaDB's extended capabilities, which are zero | `mariadb_lib.c` | Agrees |
| The text of an OK packet has a length prefix | `ma_read_ok_packet` | Agrees |
| Layout of the reply to `COM_STMT_PREPARE` | `send_prep_stmt` | Agrees |
| Layout of `COM_CHANGE_USER`; OK is a valid reply | Both manuals | Agrees with MariaDB; MySQL always switches the plugin |
| A cursor may be declined | `mariadb_stmt.c` | Agrees: the client tests `SERVER_STATUS_CURSOR_EXISTS` |
| Integer, float, decimal and temporal parameters; long data precedes the NULL bitmap | `set_param_*`, `insert_params`; compared | Agree, except for **mismatch M5** |
| `COM_RESET_CONNECTION`, `COM_SET_OPTION`, empty commands | Compared | Equal |
| All string parameters are text in the client's character set | `setup_conversion_blob`; compared | **Mismatch M1** |
| Clients name only statement ids that they have received | `find_prepared_statement`; all three connectors | **Mismatch M2** |
| Any collation id of the handshake can fall back to the default | Compared | **Mismatch M3** |
| A NUL cannot end a query; `CLIENT_IGNORE_SPACE` needs no action | Compared | **Mismatch M4** |
| A `BIT` or `DATE` parameter can be a string | Compared, for 15 type codes; `store_param` in `mariadb_stmt.c` | **Mismatch M5** |

A second reading covered the rest. Sources: MariaDB's `sql/sql_acl.cc` (`002075f`) and `sql/net_serv.cc`
(`068c619`, an older version); Connector/C `v3.3.10`; MySQL's protocol pages on OK, EOF and binary rows;
MariaDB's page on result sets. Its author also wrote the fixes.

| Assumption | Source opened | Verdict |
|---|---|---|
| A frame of 2^24 - 1 bytes is continued, if need be by an empty one; each frame takes a sequence id | `my_net_write`, `my_net_read`, `ma_net_write`, `ma_net_read` | Agrees |
| An oversized packet is read to its end before the error | `my_real_read` | Agrees |
| A command may have `max_allowed_packet` bytes | `net_realloc` | **Mismatch M6** |
| The handshake response follows the TLS request with the next sequence id, and repeats its flags | `send_client_reply_packet` | Agrees |
| A TLS request has exactly 32 bytes | `parse_client_handshake_packet` | **Mismatch M7** |
| The response is SHA1(password) XOR SHA1(challenge, SHA1(SHA1(password))); an empty one matches only no password; the challenge has 20 bytes and a NUL | `ma_scramble_41`, `native_password_auth_client`, `native_password_authenticate` | Agrees |
| `COM_CHANGE_USER` and a plugin switch reuse the first challenge | The same | Agrees |
| A response of another length is a wrong password; the plugin name compares exactly, and an empty one means ours; the user name is UTF-8 | `native_password_authenticate`, `parse_client_handshake_packet` | **Mismatch M8** |
| `CLIENT_INTERACTIVE` needs no action | `parse_client_handshake_packet` | **Mismatch M9** |
| With `CLIENT_DEPRECATE_EOF`, no packet follows the columns, and an OK with header `FE`, shorter than 8 bytes, ends the rows | The pages | Agrees |
| Binary rows: header 0, a NULL bitmap with offset 2, value sizes, temporal lengths | The page; `mthd_stmt_fetch_to_bind`, `convert_to_datetime` | Agrees |
| A client sends a local file in packets and ends with an empty one, also if it cannot open it | `mysql_handle_local_infile` | Agrees |

| | Difference | Result |
|---|---|---|
| M1 | A `BLOB` parameter is binary. `? = 'A'` was true for `a`, and with `latin1` its bytes were converted on their way into a `utf8mb4` column. | Fixed in `9013dd1` |
| M2 | Id `0xFFFFFFFF` means the last prepared statement, and got error 1243. The C and Java connectors send it only with the bulk capability, but Node's does whenever the version is MariaDB's. | Fixed in `9013dd1` |
| M3 | A client that announced `gbk` was read as `utf8mb4`. | Refused since `9013dd1` |
| M4 | A trailing NUL was error 1064, and the flag did not set the SQL mode. | Fixed; as in MariaDB, a reset clears the mode |
| M5 | A `DATE` was a string, so `? + 0` was 2021. A `TIME` over 838 hours was an error. Any unknown type code was a string. | Fixed: a date; clamped; error 1210 |
| M6 | MariaDB refuses exactly that size. | Fixed |
| M7 | The flag decides. A longer packet with it was read as a login without TLS. | Fixed |
| M8 | Another length is error 1043. The name ignores case, and an empty one is switched. The user name is in the client's character set and may be quoted. | Fixed |
| M9 | It selects `interactive_timeout`, which we reported as 28,800 s whatever `wait_timeout` was. | Fixed: both have the configured default |

`test_protocol_conformance.py` runs M4, M5 and M8 on both servers; `test_protocol.py` has M6, M7 and M9.

One behaviour was deliberately not copied. MariaDB reads a `BIT`, `GEOMETRY`, `YEAR` or `INT24`
parameter as NULL without consuming its bytes, so the next parameter gets them. Connector/C refuses to
send the first two, which get error 1210 here, and sends the others as integers, as we read them.

A wrong guess: collation id 255 gives another collation than in MariaDB, which does not know it. That
is the intended alias of MySQL's `utf8mb4_0900_ai_ci`.
