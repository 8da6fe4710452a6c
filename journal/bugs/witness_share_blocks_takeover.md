# Nobody took over after a witness's full log had been released

- Status: fixed
- Kind: hang
- Reproducer: `witness_share_blocks_takeover.py`
- Found by: an independent check of [the shares of witnesses' logs](witness_logs_fill_disk_of_other_tenants.md)
- Symptom: The owner was lost, and the predecessor returned with its disk, but stayed idle. The witness's server lacked the space to restore the account.
- Cause: After the release of a full log, only the archive has the commits between the predecessor's copy and the witness's log. Only `account recover` fetched them, and a predecessor with such a gap did not watch the owner. The shares had made such releases common on a small disk.
- Fix: The predecessor's check accepts a gap if the archive's commits lead from its copy to the log's start, by their hashes, and changes nothing. As the incomplete owner, it appends them after it has fenced the witness. If the archive fails in between, it retries, and does not serve.
- Test: `FullWitnessTest.PredecessorTakesReleasedCommitsFromTheArchive`
- Cost: While the owner is lost and a gap remains, the predecessor lists the archive every 2 s. It may now take over before the witness's server has restored a copy, and then replays the whole gap.
