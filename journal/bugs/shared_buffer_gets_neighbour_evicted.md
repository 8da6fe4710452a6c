# The growth of a shared buffer got a neighbour evicted

- Status: fixed
- Kind: promise
- Reproducer: the test, in one of its first ten runs
- Found by: the seeded test of mixed abuses
- Symptom: A session that made only small commits through a gateway was charged 8.4 MiB, and was closed as the largest consumer.
- Cause: By reading; the allocation was not traced. All sessions of a connection share its output buffer, and all accounts the WAL's. The request whose append made one grow was charged for all of it.
- Fix: Neither append is charged to a session. The flow control of the streams and the WAL's limits bound those buffers.
- Test: `tests/faults/test_mixed_abuse.py`, which does not force that append
- Cost: None.
