# Loading a wide `DECIMAL` default deadlocked the server

- Status: fixed before any release had it
- Kind: hang
- Reproducer: Eight sessions on two event loops list the columns of 200 tables with `DECIMAL(65,30) DEFAULT 1.5`.
- Found by: the independent check of `a7ff14ff`
- Symptom: All accounts of the server stopped answering for good.
- Cause: `a7ff14ff` made each block of an `Arena` a preemption point. `DefinitionPool::intern` decoded a definition under a `std::mutex`, so a fiber yielded with it, and the next one blocked the event loop.
- Fix: It decodes outside the lock. By reading, no other lock or static initializer of the SQL layer contains a preemption point.
- Test: `tests/integration/test_definition_pool.py`
- Cost: Two sessions may decode one definition at the same time.
