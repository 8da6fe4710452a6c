# Limits, failing disks, certificates and installation

## Default limits

Statements had no time limit, and the other limits applied to one statement or one transaction, so
1,000 connections multiplied them: 256 GiB of query memory and 16 TiB of spill files.

| Option for the time limit | Outcome |
|---|---|
| One fixed time for every statement | Rejected: any value that ends a runaway join also ends the dump or the `ALTER` of a large table. |
| Exempt a `SELECT` of one table | Rejected: `SELECT SLEEP(9) FROM t` qualifies, and a dump of a view does not. |
| Restart at each row sent | Rejected: one tiny row every few minutes would keep a statement alive. |
| Restart at each MiB sent, and exempt DDL | Chosen. A client that reads a result could as well send new statements, so the restart gives it nothing more. `CREATE TABLE … SELECT` is not exempt, because table sizes do not bound it. |

Ten minutes is a judgement, not a measurement. The limit ends forgotten statements; it does not
share the CPU, which the scheduler does.

An account's statements together may hold eight times the limit of one, which is 32 sorts at their
spill threshold. Only arena blocks above 16 KiB are counted, so a point statement touches no shared
counter and is never refused. Workspaces are pooled across accounts, so they forget the counter when
they are released.

User variables, at 32 MiB for each session, count too. Still not counted: hash tables' bucket arrays,
and variables that a moved session brought along, until it assigns a large one.

The default of 100 GiB protected no disk smaller than that. Data now gets at most half of the disk
and an account's spill files an eighth, beside the change logs' quarter.

## A hung disk

Heartbeats never touch the disk, so an owner whose WAL write never returned kept its lease.

| Option | Outcome |
|---|---|
| End the process, as after a failed sync | Rejected: a short outage of shared storage would restart every server, and a thread in an uninterruptible wait keeps the process's lock on the data directory. |
| Stop renewing the lease only | Rejected on reading: the owner sees a silent standby after 600 ms and removes it, before the standby's 900 ms are over. |
| Stop heartbeats in both directions, remove no standby, take over nothing | Chosen. To the others it is a partition, which the protocol already handles. |

The simulated test passed, but `fsfreeze` on a real ext4 showed a gap: the standby took over, and the
commits in flight waited for the whole freeze of 15 s. The standby had acknowledged them, so they
counted as decided and waited for the local sync. The test's open-loop writer had hidden that. They
now end with an unknown outcome, and the test checks one such commit. In the same freeze, clients
of the frozen server, of the standby and of a gateway then each lost one connection, wrote again
after 6.0 s, and missed none of 3,710 acknowledged rows (one run).

The timer covers one group of at most 4 MiB, and the wait for its segment. Simulated, a disk with
4 s for every sync causes no failover in 60 s, and a hung one is replaced within 7 s. The 5 s exceed
P3's 2 s on purpose: a standby that takes over an overloaded disk's accounts has to rebuild their
copies, which adds load. A disk that hangs only on reads, or while nothing commits, is not detected.

## Damage

A quarantine is a file in the copy's directory rather than a WAL entry, so that an operator who has
repaired the only copy can lift it.

Quarantining an owner for a damaged change log would be a failover, with rolled back transactions,
although its data is intact. It moves the account to its standby instead, and is quarantined and
rebuilt as the standby. Fetching only the damaged segment would copy less, but the two copies need
not cut their segments alike. With no intact copy, every transfer fails its check. Dropping the
history automatically would lose intact commits too, so that is the command `log discard`.

## A full disk

A start rewrites `checkpoint`, and RocksDB writes a new manifest for each account that it opens, so
rewriting `checkpoint` in place would not have been enough to serve reads. A reserve file covers
both. It is released only at a start: while the server runs, the program that fills the disk would
take that space too. If it does so after the start, a second start still fails.

## The log of a dropped database

Rows are decoded with table definitions, which the drop removes. Rebuilding them from the log fails
in the usual case, where retention has removed the `CREATE TABLE`. Keeping them in the system
database would grow without bound. They go into the drop's own commit, which expires last.

## The deployment guide

It was followed on four Debian 12 containers with systemd, as a user with `sudo`: two servers and
the operator's machine from the package, and one server from `cmake --install`, both built from a
clone. Four clients of a gateway inserted 43,704 rows during four moves and a `systemctl restart` of
the owner, with no error and no missing row. `verify`, `snapshot create`, `restore`, the restart
after SIGKILL, `drain`, `remove-server` and `apt purge` worked.

| Did not work as written | Change |
|---|---|
| A source install has no `/usr/share/tenantdb`, no user and no configuration | The guide has the commands |
| Appending the settings to the installed file repeats its section headers | The guide says to replace it |
| `localhost` makes clients use `/run/mysqld/mysqld.sock`, not the gateway | The guide says `127.0.0.1`, and how to take over that socket |

The corrected guide's blocks were then run again with the package of 5e702e9, with the units started
at boot: 29,308 inserts through `localhost` during four moves, with no error and no missing row.

The package of `40a5364` went through the guide once more, with certificate roles and etcd's access
control, on four containers as a user with `sudo`. A gateway's client inserted 1,008 rows during four
moves and a restart of the owner, with no error and no missing row. After the revocation of its
certificate and a rolling restart, a login through that gateway failed, and direct logins worked. The
source install was not repeated.

Of 29 variants of a configuration file, in encoding, line ends and spelling, 13 were accepted and 16
refused with the setting or the line. `--check` prints no values, so a misread would not have shown.

## The manual, followed by a first-time operator

The package of 0.4.0 was installed with `dpkg -i`, and the pages were followed before any source was read. Three etcd members, three servers, a gateway and a
MariaDB 10.11 ran as their service users (MariaDB as root), on loopback addresses in one private network namespace. There was no systemd, so the units' commands were run by hand. One machine
forced three changes: a directory for each member, an etcd listener for each address, and etcd certificates that name all three addresses.

| Task | Result, from one run on a busy machine |
|---|---|
| Guide: certificates, etcd, zones, TLS, the encrypted archive, a gateway, a move, `verify` | Worked. A login without TLS got error 3159. |
| Import under writes | 20,000 rows and 37,797 acknowledged inserts gave 57,797 rows. `--all --namespace` worked. |
| `cordon`, restart and `uncordon` of each server; `gateway --replace`; a placement rule; `drain`; `rebalance`; a certificate reload | 1,077 inserts on one connection and no error. The owners returned. An impossible rule, move and drain were refused. |
| `kill -9` of all servers and etcd, empty disks, `restore --all` | 11 of 11 accounts, with an equal table checksum and a changed limit. `import --rollback` still worked afterwards. |
| Automatic balancing | Four busy accounts on one of three servers: two moved 11 s after the load began, and none in the next 30 s. |
| `--cpu 25%` | A statement of 2.0 s took 6.8 s. |
| Lock holders, usage, the slow log in `pt-query-digest`, `audit list`, the HTTP API | Worked |
| The viewer role | 15 reading commands worked, and 7 others were refused. |
| Snapshot, restores in place and into a new account, clone, revocation by reload, `remove-server`, a gateway's start without etcd | Worked |

| Did not work as written | Change |
|---|---|
| The import page's grants do not suffice for `--reverse-replication`, which it recommends | The page names the grant |
| The binlog page's replica cannot connect to the guide's cluster, which requires TLS | The example has `MASTER_SSL` |
| The guide installs `archive.key` before it creates it, and does not explain the file `new_cluster` | Both are in step 2 |
| The guide's gateway file is incomplete, and the gateway has no name in `status` | The guide has the whole file |
| Without systemd, a gateway may not write its routes to `/etc/tenantdb`, and so has none saved for a start without etcd | The pages name `STATE_DIRECTORY` |
| The HTTP API refuses a login whose name starts with another account's, which its page did not say | The page says so |
| The HTTP API added logins to an account in a namespace, but could not create such an account | `POST /v1/accounts` takes `namespace` |

Not followed: the source install, S3, replacing the authority, the Grafana dashboard, and the procedures for damaged disks.

Figures that left the operations page, with 400 servers, 100,000 accounts and etcd members of 8 cores: 50 simultaneous moves took 2.5 cores of
etcd's leader, and a full `account list` about 0.3 s of etcd's CPU time (the latter at `30a4a0d`).

## The documented procedures

The independent check of disks and operator's procedures scripted the procedures of `docs/operations.md`: import,
moves, restores, account control, the remedies for failed servers, disks, files and etcd, and the upgrade from `f901cce`.
Each runs on a new account and on one whose whole history retention has removed, with one copy and with two where it
applies. All 190 cases passed on `ad5ea94`, and before it on `86a7f86`. They omit a slow disk, exhausted descriptors,
the failure of one etcd member of three, and the replacement of the authority. A second independent check ran those four
under load on `dfd39a4` and `62f3b6c`, and they passed.

Earlier runs found [a refused snapshot](bugs/quarantined_restored_account_refuses_its_snapshot.md) and
[a failed move](bugs/move_off_completely_full_disk_fails.md). The cases without inodes had expected failing writes with
two copies. Since [that fix](bugs/inode_exhaustion_does_not_degrade_server.md), they require the account to leave the
server, as those without bytes do.

## The memory of transactions

Each of an account's 1,000 connections could hold 8 MiB of writes. Row locks were worse, because
escalation is per table and transaction: 400,000 locks of about 200 bytes for each. One counter per
account now covers memtables, the indexes and filters of spilled runs, and locks.

| Option | Outcome |
|---|---|
| Only spill earlier | Not a bound: locks and run indexes cannot spill, and small runs multiply the latter. |
| Only refuse | Rejected: 200 concurrent imports of 5 MiB would fail where a disk write suffices. |
| Spill at 512 KiB beyond 256 MiB, and refuse growth beyond 1 GiB | Chosen. The figures are a judgement. |

With 500 open transactions of 6 MB each, the server held 474 MiB, against 3,047 MiB with the limit
set to 1 TiB. No statement failed (one run each).

Charges are rounded down to 64 KiB, so a small transaction touches no shared counter and is never
refused. That leaves 128 KiB per transaction outside the limit, and one write of overshoot. A
transaction that has spilled early cannot be carried by a move, which waits for it as for any large one.

## Certificate roles

Every certificate had full control, including a gateway's on a web host. Restricting the admin API
and the RPC methods was not enough. Three further paths led from that key to any account's data:

| Path | Fix | Rejected |
|---|---|---|
| Resuming a session checks no password | The owner issues a token at login: an HMAC of account, session, login and host, under a key in the account's system database | The password hash as the key: changing a password would end its sessions at the next move. A signature by the server's key: a public-key operation for each page load. |
| Writing a server's address in etcd, and then listening there | Callers check the listener's role | Checking host names, which prevents a change of address |
| Writing placement records | The role is the certificate's common name, so etcd's own access control needs one user for each role (`restrict-etcd`) | One etcd user for each machine, which every new server would have to add |

Left open: etcd's access control is a step of the deployment guide, and `cluster up` and the
benchmarks run without it. A gateway can read account and login names. Its key can replay the logins
that passed through it, and claim any client address. Any server's key reaches every account.
Revocation is a standard list, which servers read only at their start.

## Files as users save them

| File | Variants with the same result | Others |
|---|---|---|
| Server configuration; `cluster.toml` | 21 of 27; 20 of 24 | Refused with the line or the setting: lone CR, a Markdown fence, a no-break space, a missing value |
| Two dumps, imported with the `mariadb` client and dumped again | 31 of 47 | 12 have text or control characters outside a comment, and fail with a syntax error. Two are empty. Two have lone CR line ends, which make the file one comment, so nothing is imported. |
| A password on standard input | 8 of 10 | Trailing spaces are part of the password, and an empty file generates one |

Byte order marks, CRLF and blank lines changed no result.
