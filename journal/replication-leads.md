# Verdicts on the leads about replication and recovery

These were suspected at `c7f2cd31` or soon after, from reading or from one run of the fleet. Each linked record names its test.

| Lead | Verdict |
|---|---|
| `verify` compares histories only with two copies | [Fixed](bugs/verify_compares_no_histories_with_three_copies.md) |
| With three copies on three servers, a slow standby is removed although no other server can take it | It stays so for an account in use, since keeping it would delay every commit. Each commit is still on two disks, and the copy follows as a candidate. An account without a client in the last 2 s keeps it. See [slow standbys](slow-standbys.md#three-copies-on-three-servers). |
| After a restart of the owner, a new witness can inherit 1 GiB | Fixed earlier: the owner [reads at most 16 MiB of its own log](witnesses.md#former-members), and no longer uses the witness's report |
| `account recover` prints "Loss: none" for a witness that has not received its inherited log | Fixed earlier: `FormerMemberTest.WitnessThatHasNotCaughtUpProvesNoRecoveryComplete`. Reading the command again found that [its repetition printed that too](bugs/repeated_recovery_reports_no_loss.md), which is fixed. |
| `account recover --lost-server` demands a second lost server | Reproduced, and [fixed](bugs/lost_server_recovery_demands_second_copy.md) |
| An owner whose clock is 60 s ahead finds no witness | [Fixed earlier](bugs/owner_commits_alone_beside_reachable_server.md). It still found no standby, which is [fixed](bugs/wrong_clock_prevents_new_standby.md). |
| New accounts commit alone while etcd is saturated | The suspected cause is [fixed](bugs/owner_commits_alone_beside_reachable_server.md): a failed lookup of an address fails the search, and does not count against the server. A creation now also takes only one read and two writes. The creation of 400,000 accounts was not repeated for this. |
| 195 false takeovers after an outage of etcd, 88 of them after `accepts no connection` | The cause of those 88 is [fixed](bugs/handshake_queue_is_taken_for_blocked_port.md), by reading and in the simulator. The others are not explained, and need the fleet. A false takeover loses no commit. |
| A concurrent `account create` answers "the name is taken by a login" | [Fixed](bugs/concurrent_creation_reports_a_login.md): one request reads both keys |
| etcd restarts in 46 to 56 s with 406,000 accounts | A cost that [remains](dense-failover.md#etcd-with-a-million-accounts). An outage of over 60 s no longer ends in commits on one disk: `etcd_outage_ends_in_commits_alone.py` passes. |
| The fleet never ran with an archive, three copies or an orderly stop, lost etcd's leader in a drain, or took first logins at servers | Gaps in coverage, and no suspected bug. They were not run for this table. |
| A witness's backlog files are read only at a takeover | True, and not changed. With a flipped bit there, nobody takes over, and `account recover` reports the loss (`FormerMemberTest.DamagedBacklogFileStopsTheTakeoverAndIsReportedAsALoss`). It takes the damage, a lost standby and a lost owner. A periodic read would help only for a log of up to 16 MiB, which a successor can inherit. |
| The owner is lost while a new witness catches up, or restarts while its witness is dead | Needs `account recover`, by invariants 3 and 7 of [the witnesses](witnesses.md): nothing else proves the log complete. `WitnessThatHasNotCaughtUpProvesNoRecoveryComplete` and `WitnessTest.RestartedOwnerWaitsForASilentWitness` cover both. |
| With `allow_commits_alone = false`, a resumed session gets its OK early | Reproduced in the simulator, and [fixed](bugs/resumed_session_learns_of_commit_on_one_disk.md) |
| `remove-server` accepts a predecessor, and can miss a renamed account | Both [fixed](bugs/remove_server_forgets_predecessor.md) |
| Error 1213 in a move just after a link returns | [Fixed](fault-testing.md#error-1213-in-a-move-just-after-a-link-returns) |

None of these fixes adds a request or a wait to a commit, or to a failover that finds a healthy server, by reading. Their times were not measured.

## Later leads

| Lead | Verdict |
|---|---|
| Removed standbys and former owners stayed in the fleet | Reproduced in the simulator, and [fixed](bugs/removed_members_miss_their_record.md) |
| A second crash during paced takeovers leaves idle accounts without an owner | Reproduced in the simulator, and [fixed](bugs/standby_restart_interrupts_paced_takeovers.md) |
| `account placement --copies` is lost with all servers and etcd's data | Reproduced in the simulator, and [fixed](bugs/rebuild_reverts_copy_count.md) |
| `status` shows a false `archive_gap`, and names an erased witness | [Fixed](bugs/status_shows_false_archive_gap.md) |
| Two servers that get SIGTERM together each take 30 s | True by reading, and not changed. Each refuses the other's hand-overs, and serves its accounts until the timeout. Giving up earlier would make the server that stops second take over the first one's accounts, just before it stops too. |
