# `directory rebuild` took a minute for each account with missing history

- Status: fixed
- Kind: hang
- Reproducer: `cluster/rebuild_waits_for_unfetched_history.py`
- Found by: the independent check "moves, failover and etcd"
- Symptom: etcd lost its data and a move's destination restarted during the fetch.
- Cause: The survey read the last record, whose fetch starts only after the rebuild.
- Fix: A snapshot includes the whole history, so a copy has it before it is published. The survey reports no epoch for a record that has not arrived.
- Test: `tests/simulator/tests/history_fetch_test.cpp::HistoryFetchTest.SurveyDoesNotWaitForTheHistory`
- Cost: None.
