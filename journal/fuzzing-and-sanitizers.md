# Fuzzing and sanitizers

## Problem

One process serves thousands of customers, so any input that crashes it is an outage for all of
them.

## Targets

All runs used AddressSanitizer and UndefinedBehaviorSanitizer, and lasted minutes, not days.

| Target | Executions | Findings |
|---|---|---|
| `packet` | 3.0 million | None |
| `log_record` | 1.2 million | None |
| `sql_parser` | 2.7 million | A string alias with a NUL byte printed as view text that did not parse. It is refused now. |
| `sql_session` | over 1.5 million | A subquery in a generated column read outside the plan's tables. Table definitions now refuse subqueries. |

The packet target covers the framing and the decoders, not the command loop. The record target
computes valid checksums itself, because a fuzzer never gets past them.

Parsing alone reaches little of the code that handles customer input, so `sql_session` executes its
input on a real store. With byte mutations it found nothing in about 500,000 executions. The finding
came after `sql_mutator.cpp` began to replace whole operands with extreme values and subqueries.

libFuzzer's default entropic schedule took 76% of that target's time, in `UpdateFeatureFrequency`.
Turning it off raised the rate from 100–160 to 610–670 executions per second.

## Multi-process tests

- AddressSanitizer and UndefinedBehaviorSanitizer reported nothing in 223 tests of the client, SQL,
  dump, command line, load and placement suites. One of them failed on the plan that it expected.
  The fault test did not finish under these two in the time given to it.
- ThreadSanitizer ran the gateway, driver, history, placement and load tests; one load test exceeded
  the 150 s allowed for that run. It found two real races. Parallel snapshot streams released one
  disk reservation without a lock, which could corrupt the count of reserved bytes. A blocking
  worker could signal an event loop that had just been destroyed. After the fixes, a fault test with
  two copies and each kind of process fault gave no report and no violation.
- Two kinds of report were false. GCC 12's runtime does not know that `epoll_pwait2()` follows
  `epoll_ctl()`, so the event loop now states that order with an atomic. Debian's RocksDB is not
  instrumented, and is suppressed; races inside it would go unseen.
