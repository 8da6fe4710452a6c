# An owner made its commits depend on a candidate after etcd had stopped answering

- Status: fixed
- Kind: promise
- Reproducer: etcd hangs while a drain replaces 40 standbys, and the new copies' server is killed 4 s later. The owner and the old standby stay up.
- Found by: the independent check of `ece3c037`, which caused it. No release has it.
- Symptom: Writes of 1 and 10 of the 40 accounts waited until etcd returned. Nothing was lost.
- Cause: A candidate is required from its promotion until its publication is answered. For an account without clients, any answer of etcd in the last 500 ms allowed the promotion.
  By reading, the write pacer could also delay the publication for seconds.
- Fix: The answer must be under 50 ms old for every account, as in 0.4.0, and a publication is not paced. The reproducer then stalled no account in three runs.
  An outage that begins between that answer and the write still has this effect, since the owner cannot know whether the write took place.
- Test: `DrainTest.CandidateThatCatchesUpAfterTheDirectoryHangsIsNotRequired`
- Cost: One read before a promotion, if etcd has not answered this process for 50 ms. The asserted request counts of a drain still hold; the time was not measured.
