# A swap whose gateway was silent for 350 ms succeeded after writes had overtaken it

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the tests under AddressSanitizer, whose command line took that long to start a move
- Symptom: The writes that had waited behind a `RENAME` swap were in the retired table, and the swap reported success.
- Cause: Only an expired reservation failed a [table replacement](../table-replacement-order.md). The end of a silent or disconnected session
  cancelled its wait without one, and the gateway later ran the statement again.
- Fix: A replacement whose wait is cancelled while others wait behind it counts as expired, unless its client gets the error.
- Test: `tests/integration/test_table_replacement.py::test_swap_fails_if_its_gateway_is_silent_until_writes_have_overtaken_it`
- Cost: Each failed statement takes the lock table's spin lock once more.
