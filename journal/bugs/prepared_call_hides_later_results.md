# A prepared `CALL` hid its later results and errors from Connector/C

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: an independent check of the clients
- Symptom: After an unbuffered fetch of the first result, `mysql_stmt_next_result()` reported the end. The client missed the OUT parameters and a later error, and the connection was out of sync. 0.4.0 has it too.
- Cause: Connector/C takes `SERVER_MORE_RESULTS_EXISTS` from the EOF packet after the column definitions. tenantdb set it only after the rows.
- Fix: That packet has the flag within a call, and before further statements of a multi-statement command.
- Test: `tests/integration/test_protocol_conformance.py::test_end_of_columns_announces_more_results`
- Cost: The bytes of such replies differ from those of 0.4.0, so [the reply's hash omits the flag](result_flags_fail_replay_between_releases.md).

## Other flags

57 statements were compared with MariaDB 10.11 as text and, where possible, prepared, and five of them with a cursor; each with and without `CLIENT_DEPRECATE_EOF`.
The flags for index use and session tracking were left out. These differences remain:

| Case | MariaDB | tenantdb |
|---|---|---|
| `SERVER_STATUS_IN_TRANS` after the column definitions of a statement that starts or commits a transaction | The new state | The old state; the packet after the rows agrees |
| The same flag with `autocommit = 0`, after `LOCK TABLES` and after a first `SAVEPOINT` | Set; clear | Clear; set |
| The flags of `sql_mode` that a procedure or `SET STATEMENT` changes | Follow the change, and outlast the procedure | Those of the session |
| A `SELECT` of a procedure fails before its first row, and a handler takes the error | An empty result set | None |
| A `CALL` that is executed with a cursor fails after a result set | The result set and the error | Only the error |
