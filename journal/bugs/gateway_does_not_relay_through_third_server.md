# A gateway that is cut off from an account's owner and standby used no other server

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: Packets from a gateway to the owner and the standby are dropped, while a third server reaches all of them. A statement waits until the links return, or loses its connection (error 2013) after `sql.routing_timeout`. If the standby is reachable, it waits for under 2 s.
- Cause: `RouteLookup::find_relay` tries the owner's ring successors only for an account without a standby.
- Fix: It also tries them once one of the account's own servers has failed to deliver. Trying them at once would make every router read etcd during each failover.
- Test: `tests/faults/test_relay_choice.py::test_gateway_without_owner_and_standby_uses_the_third_server`
- Cost: The statement waits 1 s longer than with a reachable standby. A router reads the successors at most once in 10 s for each such owner.
