# Rebuilding the directory from the disks

## Problem

At `24c602a`, an etcd that came back empty ended every running server within 5 s, and nothing could
recreate it. One start on an unmounted volume replaced the registered disk's identity, after which the
real disk was refused for good. A copy without a record was deleted at the next start. All three took
the absence of something as proof: of a replacement, of a foreign disk, of a drop.

## Ordering records across a rebuild

A new etcd counts revisions from 1, and every server and gateway orders records by revision.

| Option | Verdict |
|---|---|
| Restart all processes after a rebuild | Turns the loss of etcd into an outage of every account |
| Advance etcd to the old revision | One write for each revision; etcd 3.4.23 has no other way |
| A generation field in each record | Each comparison and each compare-and-swap would need it, and an old revision could match a new record by chance |
| The generation in the high bits of `Revision`, added by one decorator | **Chosen.** A rebuilt record is an ordinary newer record, and the role code did not change. It costs one key in each request. |

Writes were at first conditional on the revision of the `generation` key, and a collision across stores seemed too
unlikely to matter. It is not: two rebuilds of an empty store write the same keys at the same revisions. In one of
about 6,000 seeds, a delayed write from before a loss applied after the rebuild, and restored a former owner. Writes are
now conditional on the key's value, which holds a random number.

## Knowing whether an absent server may be newer

| Option | Verdict |
|---|---|
| Require all servers | One dead machine of 400 would block every account. It remains the rule for disks of `24c602a`, which store only the account's name. |
| Save each record on disk shortly after it changes | Unsound: an account can move within that delay, and a crash then leaves labels that all agree on an outdated pair |
| Sync each record before acting on it | A WAL sync in every failover, and none on a hung disk |
| Sync only before a write that adds a member or retires one, and otherwise within a second | **Chosen.** Only members write a record, so by induction the newest label found either names every possible owner, or names a copy that is gone. |

A first draft compared the logs of running pairs too. They are surveyed at different moments while they
commit, so the standby can look newer. Running members therefore keep their roles, and a survey ends the
server's incarnation, so that a late answer from the old etcd cannot change a role behind it.

The log alone is not enough either. A restored account's history has high epochs followed by epoch 1, and
`account recover` leaves a longer, discarded branch. Where the epoch and the committed sequence disagree,
the account is undecided.

A scripted test found that the induction failed while a move's destination could become the owner without
first being published as the standby. The hand-over now publishes it first.

Random simulation found two more faults, both only with several rebuilds or losses within seconds. A server that
had missed a rebuild registered as rolled back, and a crash before it cleared that left intact accounts needing
recovery. And servers that lost power just after a rebuild forgot its generation, so the next rebuild reused the
number, and a gateway ignored its records. A survey now reserves the next generation on the disk.

A third showed in one of 1,368 further seeds. After a takeover with one copy, the new owner retired the former one as a
candidate, which synced no label, and the account stayed undecided. Retiring any former member now syncs it. In one of
2,149 more, retention had removed a copy's last record and with it the epoch, so a log that was one commit longer counted
as a conflict. Surveys now carry the hashes of the commits in doubt.

## Empty starts and duplicate names

Refusing every new disk would have made each disk replacement manual. Accepting it is harmless once a
copy identifier never exists on two disks: a missing sole copy just waits, and a missing candidate gets a
new identifier. Asking the registered address whether it runs does not protect a paused server, so a new
disk at a new address needs `remove-server`.

## etcd's permissions

| Option | Verdict |
|---|---|
| Gateways get certificates that etcd rejects, and read through servers | The only complete one, but every gateway's configuration would need server addresses, and issued certificates would stay valid |
| Servers and the launcher enable access control | **Chosen.** An empty etcd stays open until the first server reaches it. |

The first version checked again only after a failed request, on the theory that lost data always fails one.
A test disproved it: another client's writes took the empty etcd past an idle server's last revision. It now
checks after every new connection.

Listing one server's 1,000 records took 104-112 ms with access control and 108-121 ms without (three alternating
runs of 20, on a busy machine). With it enabled, etcd 3.4.23 still granted a lease and ran a compaction for a
gateway's certificate.

## Results

A rebuild of 1,500 accounts on three servers took 4.0 s after a crash, and 2.2 s while they ran. 914 simulator
seeds with a lost directory pass. Without the label's sync before a publication, the 162nd such seed loses an
acknowledged commit. Leaving the standby out of the members went unnoticed in 330 seeds, so that rule has a unit test.

## What remains

A backup of etcd is noticed only by a server that has seen a later state. In the simulator, a server that had
been down since the backup confirmed the old record while the real owner was cut off. With two copies it could
not serve, but it stopped the owner after the partition, until the next rebuild. With one copy it would serve.
