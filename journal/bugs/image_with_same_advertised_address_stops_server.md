# A clone with the advertised address of a running server took its name

- Status: fixed
- Kind: wrong answer
- Reproducer: `cluster/image_with_same_advertised_address_stops_server.py`
- Found by: the independent cluster check
- Symptom: The clone served old rows, and the original exited as replaced.
- Cause: A start with the registered disk and address did not ask who answers there.
- Fix: Every start asks. Silence at the own address is accepted, since some networks do not route it back.
- Test: `tests/integration/test_replaced_servers.py::test_image_that_advertises_the_address_of_a_running_server_is_refused`
- Cost: One more connection at each start.
