# Features that were removed before their release

`6ef244d5` holds fixes, speed work and features that followed 0.4.0. Release 0.4.1 only fixes bugs, so each feature that `c7f2cd31` lacks was removed, with its tests and docs.

## Commits

To bring a feature back, revert its commit. Revert newer ones first where features share lines. The commits were not each compiled, and no revert has been tried.
Export, rollback and `import --all` share a commit, and so do the support tools, because their code is intertwined.

| Commit | Change |
|---|---|
| `920e750b` | Remove the HTTP API for control panels |
| `32981352` | Remove automatic balancing |
| `e5a4f388` | Remove cordon and uncordon |
| `141d734f` | Remove the drain of several servers in one command |
| `27917943` | Remove account recover --from-archive |
| `a263af17` | Remove labels and placement rules |
| `243ebc99` | Remove partitioned tables |
| `5d16c639` | Remove sequences |
| `31e3f55e` | Remove the mysql schema |
| `b9c77249` | Remove grants on tables, columns and routines |
| `16087a9b` | Remove sql_safe_updates |
| `5a256c1b` | Remove the spilling of row buffers |
| `b666e1c0` | Remove the Grafana dashboard |
| `8d5f4c55` | Remove the CPU limit of accounts |
| `7c406bf2` | Remove the audit log, the viewer role, usage, the slow log and lock holders |
| `a2eb72b9` | Remove the gateways and the build identifiers from status |
| `9b05844d` | Remove gateway --replace, and a gateway's start without etcd |
| `6bd8f207` | Remove JSON_TABLE |
| `744df389` | Remove the GeoJSON functions |
| `b9c68b48` | Remove spatial relations, measures and derived shapes |
| `79686f1c` | Remove COMPRESS, UNCOMPRESS and UNCOMPRESSED_LENGTH |
| `2f71a127` | Remove ENCRYPT |
| `3d3adce0` | Remove SYS_GUID |
| `b4c748e2` | Remove IS_IPV4_COMPAT and IS_IPV4_MAPPED |
| `6ddbe1b2` | Remove profiling |
| `80cfbf1b` | Remove SHOW OPEN TABLES |
| `27137a0f` | Remove CURRENT_ROLE and the tables of roles |
| `1f2a996b` | Remove the INNODB_FT tables of information_schema |
| `b2b9f1d9` | Remove the tables KEYWORDS and SQL_FUNCTIONS |
| `dd6852a3` | Remove ALTER TABLE ... ORDER BY |
| `16881066` | Remove query expansion |
| `ab4fa58f` | Remove the nopad collations of latin1 and ascii |
| `40ce23ba` | Remove the DELETE HISTORY privilege |
| `c58cca96` | Remove RENAME USER |
| `32c73c08` | Remove export, import --rollback and import --all |
| `c486e639` | Remove PROXY headers and sql.proxy_protocol_networks |
| `cb08ffc7` | Remove protocol compression |
| `2b5ace41` | Remove login namespaces |
| `ea04be5c` | Remove the binlog of accounts |
| `2b146293` | Refuse LOAD DATA of files beyond max_allowed_packet |
| `a8179880` | Remove a login's MAX_USER_CONNECTIONS and MAX_STATEMENT_TIME |
| `e63b0640` | Remove host names in logins |
| `066ba887` | Refuse the types INET4 and INET6 |
| `5125e934` | Remove the rest of large LOAD DATA files, login limits, host names and INET types |

Four changes went because an independent check showed that they did more harm than the bugs that they addressed: [the early release of a silent gateway's locks](silent-gateways.md),
[the reuse of a returned server's copy](bugs/returned_copy_displaces_intact_standby.md), [the migration of a table at its first use](bugs/table_migration_overwrites_correct_stored_values.md),
and [MariaDB's backslash in `sjis`](bugs/upgrade_hides_sjis_rows_with_backslash.md).

## Parts that stay

| Part | What needs it |
|---|---|
| SIGHUP reloads the certificates | A revocation took effect only after every process had restarted. |
| `real_time_priority` | The measured gain in [the stall of a move](cpu-shortage.md#the-real-time-policy) |
| The fair share of CPUs by account | One account's statements delayed its neighbours. |
| The number of copies in the archive | `restore --all` forgot `--copies`. |
| The setup token in etcd | [A new disk on an emptied etcd started a new cluster](bugs/new_disk_on_emptied_etcd_starts_new_cluster.md). |
| The metric of accounts with too few copies | `status` reported the problem, but no alert could. |
| Compound batches of an import, and its check of `STORED` columns | Imports did not keep up with busy accounts, and recomputed stored values. |
| The preparation of `SET`, `DO`, `SET STATEMENT` and `FLUSH TABLES` | [It skipped nested queries](bugs/preparation_skips_nested_queries.md). |
| Implied conditions, skip scans, sorts before joins, multi-column `IN`, the stored `COUNT(*)`, and an instant `ADD COLUMN … DEFAULT CURRENT_TIMESTAMP` | Speed. Only the last changes what SQL is accepted: `ALGORITHM=INSTANT` got error 1846. |
