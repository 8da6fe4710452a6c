# A returning server's retired copy displaced an intact standby

- Status: fixed
- Kind: loss after a second failure
- Reproducer: `rejoined_damaged_copy_displaces_intact_standby.py`, `rejoined_copy_leaves_both_copies_in_one_zone.py`, `rejoined_copy_revives_erased_history.py`
- Found by: The independent check of `6ef244d5`. No release had this bug.
- Symptom: A copy with a damaged table file became the standby, and the intact one was deleted, so the loss of the owner lost rows.
  The returned copy could also be in the owner's zone, or hold history that had been erased.
- Cause: A restarted server [made its retired copy a candidate](../maintenance.md#a-server-that-returns-late), and the owner published it after
  comparing only the logs. A new copy gets a check of its files, a choice of zone and the owner's history; this one got none of them.
- Fix: The reuse is removed. A server deletes a copy that has been replaced, as in 0.4.0.
- Test: `tests/integration/test_maintenance.py`
- Cost: `rebalance` copies the accounts back to a server that was down for longer than `replication.rebuild_delay`.
