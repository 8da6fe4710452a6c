# A move's history did not fit into the space that was reserved for it

- Status: fixed
- Kind: promise
- Reproducer: `cluster/move_releases_disk_reserved_for_history.py`
- Found by: the independent check "full scale"
- Symptom: Another account wrote during the copy. The move ended with a warning, and no backup was possible.
- Cause: The reservation ended at the installation of the tables, and the fetch needed a new one.
- Fix: A snapshot includes the whole history, so a copy has it before it is published. One reservation covers both.
- Test: `tests/simulator/tests/history_fetch_test.cpp::HistoryFetchTest.DestinationHasTheHistoryBeforeItIsPublished`
- Cost: The switch comes later, by the time that the change logs take to copy.
