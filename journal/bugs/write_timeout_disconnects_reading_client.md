# The write timeout disconnects a reading client, and ignores `net_write_timeout`

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of clients
- Symptom: A client of the owner that read a row of 15 MB at 100 KB/s was disconnected after 9.8 MB. So was a streaming JDBC client that had set `net_write_timeout = 600` and paused for 70 s. MariaDB completes both.
- Cause: `ClientChannel::flush` had one deadline for its whole buffer. The variable was only stored.
- Fix: The timeout applies to each 96 KiB. The variable extends it, at the owner and the gateway, up to `sql.max_write_timeout`. It does not shorten it, since connectors restore the reported 60 s, which would override a longer configured timeout.
- Test: `tests/integration/test_slow_readers.py`
- Cost: A new field in forwarded replies, which gateways of f901cce ignore. A stalled reader can keep its statement for 1 h by default.
