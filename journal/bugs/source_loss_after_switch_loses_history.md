# Losing a move's source just after the switch lost the change logs

- Status: fixed
- Kind: loss
- Reproducer: `cluster/source_loss_after_switch_loses_history.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: With one copy, `log show` gave 0 of 152 commits.
- Cause: Change logs of 16 MiB or more were copied after the switch.
- Fix: A snapshot includes the whole history, so a copy has it before it is published. The fetch remains only for copies that an earlier release left incomplete; such an account gets a further copy once its own is complete. An independent review found the rewritten tests weaker, so two planted defects of the fetch were restored, and `tests/upgrade/test_history_fetch.py` checks `missing_history`.
- Test: `tests/integration/test_move_history.py::test_history_survives_the_loss_of_the_source_at_the_switch`
- Cost: The switch comes later, by the time that the change logs take to copy.
- Stored data: History that is lost cannot be recovered. `status` shows `missing_history` while files are missing, and `log discard` gives them up.
