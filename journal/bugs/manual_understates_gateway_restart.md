# The manual understated a gateway's restart, and had other errors

- Status: fixed
- Kind: other
- Reproducer: restart a gateway while one connection runs a query every 100 ms
- Found by: an independent check of the operator's tools
- Symptom: The gateway refused connections for 5 to 6 s, and the manual said about a second. It also gave a wrong `handover_timeout`, lacked an upgrade procedure, and was incomplete on logins behind a gateway, on starting servers before a rebuild, on dumps that violate a check and on etcd's quota. The package did not depend on `procps`, whose `kill` the units run.
- Cause: A stop closes the listener, and then waits up to `sql.drain_timeout` for each connection to be idle.
- Fix: The manual and the dependency. The stop is unchanged: if it went on accepting, a busy worker would reconnect and the deadline would cut running requests, and if it closed busy connections between statements, it would cut long pages. An operator can lower `sql.drain_timeout`.
- Test: None.
- Cost: None.
