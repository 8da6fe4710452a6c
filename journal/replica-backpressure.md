# Backpressure from a replica's store

## Problem

A link's records waited for the replica's checkpoint at the same WAL size as that server's own commits. The wait stopped the whole link, and
the owner [removed its standbys](bugs/lagging_checkpoint_removes_standby.md) after 1 to 1.75 s. The [window](replication-window.md) cannot help, since
those commits are already sequenced.

## Invariant

A checkpoint that only lags stops no link. The commits that would wait for it on the replica's server wait at their owner instead, before they are
sequenced. The WAL stays bounded whatever an owner does. Backpressure only delays commits, so no acknowledgement and no stored state depends on it,
and a lost or late report costs only time.

## Design

Each heartbeat reply has a new field, which older releases ignore. *C* is `storage.checkpoint_size`.

| The replica's state | Its owners |
|---|---|
| The WAL is over 2 *C*, with over *C*/4 from links | Delay commits of 64 KiB or more, and candidates' records |
| A record queue is half as long as the one at which a link waits for its spill | The same |
| The WAL is over 3 *C*, with over *C*/2 from links | Delay all commits, except 16 KiB per heartbeat and link of those under 8 KiB |
| Backpressure, and for 2 s each sync of the data directory takes 80 ms and eight times the WAL's | [Exclude it](bugs/slow_data_disk_of_standby_stalls_commits.md), if another peer is healthy |
| A checkpoint has failed, or a checkpoint or spill has caused backpressure for 10 s | Get no backpressure. The link waits at the server's own limits, so they replace it within the feed timeout. |
| The WAL is over 4 *C* + 64 MiB | The same. Only an owner that ignores the field gets there. |

## What was tried

| Option | Result |
|---|---|
| Let links exceed the limit by 8 MiB | Their records keep the WAL above the limit of the server's own commits |
| Slow the link's receiver down | Not built. Small commits would queue behind large ones, and a commit of 4 MiB needs 2.3 MB/s on each link to stay within the feed timeout. |
| Backpressure by the WAL's size alone | Not built. Own commits poll every 5 ms and heartbeats come every 40 ms, so own commits would take all the room that a checkpoint frees. |
| A share for links, counted from each checkpoint's end | In the simulator, with a *C* of 100 kB, each checkpoint released a burst that was larger than 3 *C*. The replica's own small commit waited 4.7 s, until the load ended. |
| Exclude any peer whose backpressure lasts 2 s | Not built. A healthy checkpoint of the default size lasts over 5 s under load. |
| Exclude it unless the link is busy | Not built. The load may come from other owners, and a slow disk accepts records at any rate until its WAL is full. |
| The share counts the links' bytes that are still in the WAL (chosen) | That commit waits for two checkpoints, 1.6 s. |

On real processes, 128 accounts each inserted 7 MB into a server with a *C* of 1 GiB, whose standby had the default. Other work shared the machine.

| Six alternating runs | Removed standbys | The standby's largest WAL, MiB |
|---|---|---|
| Before | 102, 102, 0, 0, 103, 112 | 519 to 538 |
| After | 0 in each | 530 to 584 |
