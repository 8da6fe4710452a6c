# The fleet with an archive

## The question

With 400 servers, a million accounts and an S3 archive, does any acknowledged row get lost in the faults of the earlier runs, on the servers
or in accounts that are restored from the archive? Do the [last run's](fleet-time-tables.md#t19-is-missed) deadlock, surplus copies, slow takeovers of
idle accounts and collapses of starved machines remain, and what are T10's and T19's figures now?

One machine runs about 120 servers before their heartbeats use its CPUs. It cannot show etcd's load at that size, nor the archive's: a search for an account's packed commits
reads every server's state. The archive has never run in a fleet.
