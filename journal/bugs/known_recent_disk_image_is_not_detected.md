# With one copy, an image from the last 5 s before a crash serves without the later commits

- Status: open
- Kind: loss
- Reproducer: `storage/known_recent_disk_image_is_not_detected.py`
- Found by: the independent storage check
- Symptom: 20 of 20 commits after the image were gone, without an error.
- Cause: Only the watermark in etcd shows an old disk, and it is renewed every 5 s.
- Fix: Five cases are fixed:
  - Copies of the files, as in the reproducer. `wal/durable-end` holds its own birth time until an orderly stop, and no
    copy keeps that time. This needs a file system that records birth times.
  - Any image, if the server has then stopped in order and reached etcd. The stop renews the watermark.
  - Any image, if the machine has not rebooted. Each group of the WAL also writes its end to `$RUNTIME_DIRECTORY`, which the systemd unit preserves in `/run`.
  - Any image, once a client logs in or resumes through a gateway that has seen a later commit. The gateway presents that
    sequence with the epoch in which its owner began. The new owner compares it with the log that it inherited, so its own
    commits cannot hide the gap, and `account recover` voids it. The check follows authentication, so a gateway's key alone
    stops no account. For that reason gateways do not push it unasked, and other clients can be served first.
  - Any image, if a later commit has reached the archive, which takes up to 2 s. The new owner presents the archived head to the same check, just after it begins to serve.
    After a crash of the machine, it lists each account without a standby or witness for that, since its published position can be 30 s older than the segments.
    Asking before it serves would make each such reboot depend on the archive, and could not save the commits of the last upload interval either.
    `account recover` then [gets those commits back](recover_discards_archived_commits.md).

  If the clients connected to the server itself and no later commit was archived, a block-level image from before a crash stays undetected. No fix keeps the
  other promises. Take two runs that are equal until time T, after which etcd is unreachable. In the first, power fails
  at T. In the second, an image is taken at T, a commit is acknowledged, power fails, and the image is restored. Then
  etcd returns and the server starts. The disk, etcd and every other server are the same in both runs, and a MySQL client
  presents nothing of its earlier commits. So the server acts alike in both, however long it waits.

  | It could refuse | Why that is no fix |
  |---|---|
  | The start | No account with one copy would recover from a power failure by itself. The commit is gone with the overwritten disk in any case. |
  | The commit, until another machine has recorded it | Commits would stop with etcd or with that machine. With a machine that can also take over, this is `replication.copies = 2`, the default. |

  More frequent watermarks, in etcd or on peers, would only shorten the 5 s, which last as long as an outage of their holder.

  An independent check agrees for power failures. It showed that the argument does not hold without a reboot, which led to the mark in `/run`.
- Test: `tests/integration/test_disk_faults.py::test_copy_of_the_data_directory_is_trusted_only_after_a_stop`,
  `test_gateway_proves_that_a_recent_image_lacks_commits` and
  `test_recent_image_that_keeps_the_birth_times_is_detected` there, whose case `kill` is expected to fail. It sets no `RUNTIME_DIRECTORY`, which equals a reboot; `test_runtime_directory_reveals_an_image_without_a_reboot` does. `ReplacementTest.ArchivedSegmentRevealsAnOldImage`.
- Cost: With one copy, a data directory that is copied after a crash needs `account recover`, or the removal of
  `wal/durable-end` before its first start. A stop makes one more etcd write, and waits up to its timeout. A crash of the machine costs one listing of the archive for each such account.
  The mark in `/run` costs one write to memory for each group of the WAL, which was not measured.
