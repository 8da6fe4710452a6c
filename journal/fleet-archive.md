# The fleet with an archive

## The question

With 400 servers, a million accounts and an S3 archive, does any acknowledged row get lost in the faults of the earlier runs, on the servers
or in accounts that are restored from the archive? Do the [last run's](fleet-time-tables.md#t19-is-missed) deadlock, surplus copies, slow takeovers of
idle accounts and collapses of starved machines remain, and what are T10's and T19's figures now?

One machine runs about 120 servers before their heartbeats use its CPUs. It cannot show etcd's load at that size, nor the archive's: a search for an account's packed commits
reads every server's state. The archive has never run in a fleet.

## Answer

**No acknowledged row was lost**, on the servers or in restored accounts, and no read was stale. **The archive's takeover and `restore --all` do not work at this size.**
The deadlock and the surplus copies did not recur. Machines still collapse, and T10 and T19 are missed. Every figure is one run of `0b3298d3`, except those [after the fixes](#after-the-fixes), with which the takeover and the restore work.

## Method

- The [last run's](fleet-time-tables.md#method) 49 machines, load and measures, and five more for the archive: 303 core-hours in 46 minutes. 402 servers had 1,007,550 accounts. Triples are half, 90% and last.
- The hosts withheld 3 to 10% of the median server machine's CPU time, against 12 to 17% in the last run, and up to 52% of single machines'. **So the two runs' times are not comparable.**
- The archive was encrypted, with the default settings. SeaweedFS took 5 ms of CPU time for each new account, so five independent instances shared the keys by account or server.
  A proxy on each server machine routed and counted the requests, merged listings and **cached the marker for 1 s**, which was five of a new account's nine requests. The instances checked no signatures, and had no faults.
- Ten servers shared a disk of 8 GiB, which the large accounts nearly filled on three machines.

The accounts were created in 11 minutes, 1,500 to 1,900 a second. Samples of the archive's highest lag were under 5 s after the first minute.

## The main job

| | No move | 2,858 moves of 3 kB, 50 at a time | 48 moves of 314 MB at once | Drain of 10 servers | 7,236 small moves, 400 at a time |
|---|---|---|---|---|---|
| Total; limit | | 0.30 s a move; 0.05 | 44 s; 8.1 | 17 s; 5.0 | 0.89 s a move; 0.05 |
| Move started, s | | 0.07, 0.13, 4.4 | 0.08, 0.18, 0.25 | 11, 14, 15 | 0.25, 0.65, 5.3 |
| Move completed, s | | 0.30, 0.58, 24 | 6.7, 17, 44 | 11, 14, 15 (25,073) | 0.89, 2.6, 35 |
| Server empty, s | | | | 16, 17, 17 (53,177 copies) | |
| Failed moves | | 3 | 2, for lack of disk space | 0 | 1 |
| Server's write pause: p50, p99, ms | | 5, 40 | 6, 21 | | 9, 71 |
| Connected client's write: p50, p99, longest, ms | 11, 54, 150 | 16, 108, 1,611 | 14, 76, 610 | 14, 76, 860 | 27, 180, 1,838 |
| Stall: p50, p90, ms | | 34, 74 | 59, 171 | | 73, 179 |
| The same on accounts that stay | 19, 40 | 27, 57 | 31, 78 | 21, 44 | 59, 137 |
| Load generators' longest wait, with queueing, s | 0.7 | 5.8 | 1.3 | 1.3 | 8.9 |
| First logins: p50, p99, ms | 64, 215 | 76, 360 | 64, 300 | 76, 720 | 215, 1,450 |
| Client errors | 0 | 0 | 0 | 0 | 0 |
| Takeovers from live servers; standby removals | 0; 449 | 375; 12,054 | 2; 2,184 | 0; 185 | 38; 2,168 |
| Connections refused behind TLS handshakes | 0 | 11,222 | 548 | 167 | 13,311 |
| Median server machine, %: user, kernel, I/O wait, idle, steal | 17, 26, 6, 40, 10 | 22, 27, 4, 38, 7 | 20, 30, 7, 33, 8 | 23, 30, 6, 32, 6 | 39, 36, 3, 18, 3 |
| Busiest etcd member's cores | 1.2 | 1.9 | 1.2 | 2.0 | 3.0 |

The limits of small moves and the drain are counted as before. That of large moves is the fastest one's 2.7 s, times the three that one machine received. With the archive, a large move sends half as many bytes.
The last two came from one server of a starved machine, and the other 46 ended by 19 s. The workload sent 3 and 94 further small moves to a former owner, which refused them.

**T19 is missed**: small moves take 6 times their limit, large moves 5 times and the drain 3.5 times. There were false takeovers, waits over 2 s, and waits over T14's 0.5 s after a loss.
**T10 is missed** by the 38 false takeovers, and by etcd's restart. Its other parts were not measured again.

## Faults

The first three ran beside 50 moves at a time. Times count from the start of a fault's injection, which took about 1 s.

| | Power loss, restart after 30 s | Partition of 25 s | Machine destroyed 4.5 s into another's drain |
|---|---|---|---|
| Takeovers; when, s | 26,273; 5.0, 6.6, 7.9 | 27,002; 5.0, 6.0, 9.4 | 26,479; 5.5, 8.8, 16 |
| Takeovers from other servers | 0 | 2 | 109 |
| Longest wait: recorded writer; first login; load generator, s | Under 1; 1.1; 2.0 | 1.3; 1.3; 1.4 | 1.5; 1.9; 1.6 |
| Client errors; accounts committing alone | 0; 0 | 0; 0 | 0; 0 |
| Two copies again, in samples 6 s apart | 35 s | 32 s | 39 s |

- **Two machines cut off 10 s apart, the second for 90 s.** 2,481 accounts had only a witness left, and none served before the partition ended; see below. 241 logins and statements failed.
- **Power loss of all servers and etcd.** Two members of etcd were ready 50 s after the restart, and the third took over 2 minutes. All accounts served after 140 s, without an operator, and no copy was set aside.
  The two busy servers lost power 2 s after the others, and one marked 33 accounts as committing alone meanwhile. Why it did not name the other as their witness was not traced.
- **Busy loops** on three machines for 40 s each left one of them 1% idle. They caused up to 1,600 refused handshakes, and no takeover from those machines.

## What was checked

| | Result |
|---|---|
| The recorded clients' 6,216,539 acknowledged rows, after all faults | All present |
| The first row of each account that was created on the destroyed machine, the one that lost power, and the second one cut off | All 75,000 present |
| The load generators' own checks | Passed in ten scenarios. After the power loss of everything they could not connect in time, so **their last commits were not checked**. |
| `verify` of 48 accounts | 46 passed. Two large ones lacked the disk space for it. |
| 94,893 accounts (9%), restored from the archive into empty clusters | All that were listed were restored. The 94,652 of the recorded kind had their first row, and all 521,063 acknowledged rows. |

The restores began when the lag was 0. Six clusters of one server each received the request of `restore --all`, and their proxies listed only a 64th of `accounts/`. **The whole archive was not restored.**

## The last run's findings

| Finding | Now |
|---|---|
| Three servers deadlocked in the review of witnesses | None, with up to 69,000 witnesses at a time |
| 60,000 surplus copies | None: between the scenarios the counts returned to exactly 1,007,550 owners and as many standbys, also after a collapse |
| The last idle account was taken over after 44 s | 8, 9 and 16 s. Less steal may explain that. |
| Starved machines refuse handshakes and lose accounts | Remains; see below |

## Failures

**No witness took over from the archive.** For each account, `add_packed_extents` read all 402 servers' states, and then their packs' indexes. It read all of a server's packs if that server had first started
after the account's last segment, less 10 minutes; that held for nearly all accounts here. In 80 s about 267 searches began, sent 2.6 million requests, and none ended. They saturated the store, so other servers' lag reached 19 s,
and the largest server grew from 1.9 to 3.4 GiB. Three minutes after the partition had ended they still sent 47,000 requests a second, since nothing cancelled them.

**`restore --all` plans the whole archive on every server.** Each restoring server read the indexes of all 254,000 packs, and then one object for each listed account, in sequence. A 64th of the accounts took 353 to 438 s and up to 3.4 GiB,
including a second plan that the partial listing caused. At the measured 2.7 ms for a read, that sequence would take 45 minutes for all accounts. By the code, each of 402 servers would then read every account's record from etcd.

**A short freeze still starts a collapse.** One machine was 64% idle, without clients, when its host withheld CPU time and its peers seemed silent for 0.5 to 1.4 s. For the next 45 s it was under 3% idle, and its blocking threads, which run the handshakes,
took up to 2.3 cores. It refused 21,700 connections and lost 11,284 accounts, and first logins waited up to 13 s. Steal alone does not explain that: it was 15 to 36% then, and 46% afterwards with 24% idle time.
Another machine refused 4,900 connections in 16 s at a steal of 7%. So the reconnections probably sustain the shortage.

**A drain waited for a lost destination.** Nine servers were empty after 13 to 29 s, and the tenth after 65 s. One idle account's move to the destroyed machine waited for `moves.stall_timeout`, and then took 0.1 s to another.

Not run: three copies, faults of the store, the loss of etcd's leader during a drain, and dedicated CPUs.

## After the fixes

### The question

With 402 servers and the archive, do witnesses take over after two machines are cut off? How long does `restore --all` need to plan and restore a lost account?
Does a freeze of 0.5 to 1.5 s still collapse a machine? Is any acknowledged row lost in these faults, or in a machine's power loss, whose path now has [takeover intents](takeover-intents.md)?

The fixes were checked only by request counts on a few servers. The failures grew with the number of servers, and one machine cannot run 402.
So this run keeps the servers, but has a quarter of the accounts and half of the client machines.

### Answer

One run of `c697e910`, with 402 servers and 252,451 accounts:

- **Witnesses took over** from the archive, 11 to 13 s after the second machine was cut off.
- **`restore --all` planned in 65 s**, had restored 87 lost accounts after 74 s, and ended after 139 s.
- **No freeze collapsed a machine.** But one that also lost its packets was saturated for 3 to 6 s, and lost a third to half of its accounts.
- **No acknowledged row was lost**, no read was stale, and no client got an error under load.

### Method

As [above](#method), with two client machines, 10,000 commits/s through their gateways, and 80 to 100 first logins a second. The busy servers had 4 cores, and 5,000 commits/s in the first scenario only.
The hosts withheld 2 to 3% of the median server machine's CPU time, and up to 70% of single machines' for seconds. There was no control run of the old build, so **the smaller size and load may explain part of each gain**.
It took 167 core-hours in 24 minutes. Six of those minutes were wasted, because the driver created accounts before any command had [initialized the directory](../docs/directory.md#a-new-cluster).

### Two machines cut off 10 s apart, the second for 75 s

| | `0b3298d3` | `c697e910` |
|---|---|---|
| Takeovers from the archive; when, s | None of 2,481 | 98; 12.0, 12.3, 12.6. Then every account served. |
| Reads of states; of packs | 107,464; 2.6 million, without an end | 234; 104,500 |
| Failed logins and statements | 241 | 0. The longest wait was 12.3 s. |
| Standbys' takeovers from the second machine; when, s | | 6,096; 4.4, 5.2, 5.7 |

Only 98 accounts needed the archive, a 25th of the earlier number. **Each still read about 1,070 pack indexes**, from an archive that was 3 minutes old.
By the code, that grows with the packs since the account's last segment. An older archive was not measured.

### Restoring lost accounts

Two servers were killed at once without load, when the archive's lag was 0, and restarted on empty disks. 87 accounts had both copies there.
They were dropped and restored by [the documented procedure](../docs/archive.md#restoring-one-lost-account), from the whole archive, without client load.

| Phase | Ended after, s | Requests |
|---|---|---|
| Pack indexes, on one server | About 21 | 402 states and 67,000 packs |
| Listing of `accounts/` | About 38 | 250 pages, which the proxy fetched from five instances at once |
| The plan | 65 | 128,000 objects of accounts |
| The lost accounts | 68 to 74, in samples 3 s apart | |
| The other 252,364, `already_restored` | 139 | 820,000 reads, a third of them the cached marker; 4,300 etcd proposals a second |

The command succeeded, and the restored accounts had all their acknowledged rows. The planning server's peak was 824 MiB, and the command's 786 MiB.
**Half of the time went to accounts that exist.** Each cost about three reads and one etcd write, probably `claim_logins`, and etcd's busiest member took 3.1 cores.
Scaled linearly, a million accounts would take 9 minutes, and over 3 GiB in both processes. That was not run, nor a restore of all accounts into an empty fleet.

### Freezes

Each hit another machine with about 6,300 accounts, under load. `SIGSTOP` of its ten servers for 0.5, 1.0 and 1.5 s caused no takeover from it and no refused handshake, since its kernel still answered.
To imitate a frozen virtual machine, four further machines lost all outgoing packets, and their servers were stopped for part of that time. The injection could not be shorter than 1.3 s.

| Packet loss; of that stopped, s | 1.3; 0.4 | 1.7; 0.8 | 1.9; 1.3 | 1.3; 0.4, beside 50 moves | The collapse of `0b3298d3` |
|---|---|---|---|---|---|
| Peers that lost it | 194 | 186 | 194 | 419 | |
| Seconds with at most 5% idle time | 5 | 4 | 3 | 6 | 45 |
| Connections refused behind TLS handshakes | 2,810 | 1,347 | 661 | 3,867 | 21,700 |
| The last refusal, s after the packet loss ended | 4.4 | 4.8 | 4.2 | 5.4 | |
| Accounts taken over from it | 2,013 | 2,112 | 2,968 | 3,218 | 11,284 of 25,000 |
| Longest wait of a first login, s | 2.1 | Under 1 | 2.0 | 4.2 | 13 |

So the reconnections no longer sustain the shortage, but **T10's and T19's targets of no false takeover and no wait over 2 s are still missed**. Takeovers went on for 2 to 3 s after the packet loss had ended.
They also occurred without an injected fault: 492 in 26 s while two machines' steal was up to 70%, with 4,000 refused handshakes, and 325 in 2 s while a third's was up to 64%.
After the last freeze, one sample of one server showed an archive lag of 831 s, about the age of the accounts, between samples of 4.6 and 2.8 s. That was not traced.

### Power loss of a machine, beside 50 moves

Its 6,654 accounts were taken over after 1.2, 1.7 and 1.8 s, and none from another server. No account committed alone, and two copies existed again after 29 s.
The longest waits were about 0.5 s for a recorded writer or a load generator, and 0.7 s for a first login. The machine restarted after 30 s, and no copy was set aside.

### What was checked

After all faults, the recorded clients' 2,530,422 acknowledged rows were present, and so was the first row of all 56,250 accounts that were created on nine of the machines with faults.
The load generators' own checks passed for 4.8 million commits.

Not run: the drain with a lost destination, a standby's restart during its takeovers, which is the case that needs the intents, and the other scenarios above.
