# A call was rolled back if its client disconnected after the first result

- Status: fixed
- Kind: loss
- Reproducer: `clients/call_is_rolled_back_after_its_first_result.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: A client fetched an order's id from a `CALL` and closed its connection. The call stopped at its next statement, and the order was rolled back. MariaDB commits it.
- Cause: Each step of a call is a request, and five places ended a request whose client had closed: between steps, while waiting for a route, an owner or a lock, and at a failed write.
- Fix: All five ask the client's socket. For the rest of the command, that reports only a local shutdown, which `KILL`, a stop and the memory limit use, and it discards writes to a closed peer.
  A result more than 2 s after the first discarded one ends the call; MariaDB ends it at the first failed write.
  An independent check found two flaws in the first fix. It covered only the call, so a later `COMMIT` of the same command was still dropped. And it discarded up to 1 MiB, so a loop that
  reported its progress kept its locks for 10 minutes. A second check found that a call which had sent no result outlived its client too.
- Test: `tests/integration/test_disconnected_calls.py`
- Cost: A call that loops without results keeps its connection slot until the account's time limit or a `KILL`, as it does with a client.
