# `rebalance` planned moves to a server that could not take them

- Status: fixed
- Kind: promise
- Reproducer: `operations/rebalance_plans_moves_without_headroom.py`
- Found by: the independent check "follow-up of operator leads"
- Symptom: The moves waited 60 s for disk space and failed.
- Cause: Servers registered their usable bytes, which include the headroom for their own accounts.
- Fix: They register what a transfer may reserve.
- Test: `tests/integration/test_disk_headroom.py::test_rebalance_plans_no_move_into_the_headroom`
- Cost: A nearly full server stops getting new accounts and standbys earlier.
