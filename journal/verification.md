# Verifying an account under load

## Problem

`verify` must compare a replay of the change logs with every copy while commits continue, so the
copies are never at the same sequence, and it must notice damage in any copy's data or logs.

## Options

| Option | Outcome |
|---|---|
| The owner replays once and stops at the sequence of each copy's scan | Half the work, but never replays the standby's change logs, which become the only ones after a failover |
| The command line downloads the logs and replays them | Needs the account's size in disk and bandwidth on the operator's machine |
| Each copy's server replays its own logs and compares them with its own scan | Chosen |

The copies are then tied together in constant time: the one that is ahead must have the other's
chain hash at the other's sequence. That hash covers every earlier record, and each record holds its
database's checksum.

## Speed

An account of 40 databases, 510 MiB and 7,241 commits took 52.9 s (one run, load average 20 on 32
cores). A profile showed that four fifths of the replay went into looking up before images, and that
nearly all of them were inserts, whose lookup proves a key absent by consulting the filter of every
SST file.

That lookup is redundant. The replay keeps each space's key count and checksum from the images. An
insert over an existing key leaves the count too high, and only a delete of a missing key could
cancel that, which is still looked up. So the final scan exposes it. A dropped space would take the
evidence with it, so the replay now scans a space before it drops it. The cost is a less precise
message: it names the space and not the position.

With that, and with the copy's scan and the index check running beside the replay and its scan on
threads of their own, the same account takes 16.5, 17.2 and 18.1 s (load average 30). The changes
were not timed separately. The threads also keep the computation off the event loops that serve
clients.

The replay itself is still one thread for each copy. Databases are independent in it, so splitting
by database is the next step.
