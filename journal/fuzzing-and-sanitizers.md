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

At `40a5364`, each target ran for ten minutes on one core, without a finding. Three started from the
corpus of shorter runs on that day.

| Target | Executions | Edges covered |
|---|---|---|
| `packet` | 6,265,195 | 1,489 |
| `log_record` | 1,393,692 | 687 |
| `sql_parser` | 2,510,577 | 4,183 |
| `sql_session` | 195,026 | 40,183 |

Two earlier `sql_session` runs ended with a timeout while the process was suspended. Both inputs replay
in under 70 ms.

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

## Complete runs

No run in this table produced a sanitizer report. The machine was oversubscribed several times throughout.

| Sanitizer | Commit | Tests | Result |
|---|---|---|---|
| Address, undefined | `8602d3f` | All integration tests and the fault test | 268 passed, 2 failed (1, 2) |
| Address, undefined | `c48a8c6` | The same | 308 passed, 1 failed (3) |
| Address, undefined | `b3a3fa6` | Limits, gateway, sessions, queries, placement | 55 passed |
| Thread | `8602d3f` | Load, sessions, gateway, history, placement | 62 passed |
| Thread | `f87126a` | The fault test, placement, disk budget, schema changes, session histories | 35 passed; 3 of the session histories cases were unfinished when it was stopped after 20 minutes |
| Thread | `c48a8c6` | Gateway, sessions, load without the 2,500 databases | 42 passed |
| Thread | `b3a3fa6` | Gateway, load without the 2,500 databases | 29 passed, 1 failed (4) |

1. The installation test got a directory that held only the programs. It passes with the real one.
2. The sync count test saw the delayed write of `directory_revision`, and now allows it once.
3. The account memory test, whose expected number of refusals `a68445d` corrected. It passes at
   `b3a3fa6`; the failure was not analysed further.
4. A gateway test polled for a statement of 3 s with a command that took longer. It now polls on one
   connection, and passes.

The earlier timeouts did not recur as hangs. The fault test takes about 75 s per case under
AddressSanitizer. The restart test took 637 s under ThreadSanitizer, because it started the command
line 750 times in sequence; it now runs eight at a time.

The tests end servers with `SIGKILL`, so LeakSanitizer checks few of them. [The soak](soak.md) looks for
leaks instead.

### Why three cases did not finish

They did not hang. The test adds 10 MiB to the change log every 3 s, each move copies the whole log,
and under ThreadSanitizer a copy runs at about 15 MB/s. So each move took longer than the one
before: from 2 s to 11 s within ten moves. `tests/run-sanitized thread` sets that interval to 15 s.
The cases then take 3 to 7 minutes. Other runs keep the 3 s.

### Reports that could not be seen

With both runtimes linked, GCC's UndefinedBehaviorSanitizer ignores `log_path`, as a planted overflow
showed. In the runs above, its reports could show only as a dead server. It now aborts, and
AddressSanitizer writes a report for the abort.

### Runs at `40a5364`

The load average was 18 to 90 on 32 CPUs.

| Command | Tests | Reports |
|---|---|---|
| `tests/run-sanitized address` | All 418 integration and fault tests passed, in 16 minutes | None |
| `tests/run-sanitized thread` | 145 passed and **1 failed**, in 26 minutes | Two, in one process, both inside OpenSSL |

- The reports are a comparison of the authority's key identifier. OpenSSL caches it at the first
  handshake and publishes it with an atomic flag, which is not instrumented. They are now suppressed.
  The whole set was not repeated with the suppression.
- In the failed `process` case of the session histories, `log show --follow` had not caught up after
  60 s. **The cause is open**, because the command's error output was not kept; the test now shows it.
  The last fault had damaged a change log, so the first guess was that the command had ended at a read
  error. That did not reproduce: followers survived 7 damaged logs, some with a backlog of 20 MB, a
  drain, stop, kill and pause with a backlog, and 61 faults under ThreadSanitizer. One diagnostic run
  of the whole case passed, with no report.

Two failures before that commit were not the product's. A "paused" owner committed two writes,
because the harness did not wait for `SIGSTOP` to take effect; it does now. Sixteen reports in the
planner came from a build during which a header changed, and a consistent build had none.

## After requests began to change threads

- ThreadSanitizer, on a build from before streamed transactions and the I/O scheduler: 190 tests passed, with no report.
- AddressSanitizer and UndefinedBehaviorSanitizer at `36f99cc`: no report; 644 tests passed and 15 failed.
  Thirteen depend on resident memory or on the memory holder, and `tests/run-sanitized` now leaves them out.
  One needs `LD_PRELOAD`, which the script now allows. `test_loop_affinity` never saw a migration, and was not
  investigated. The changed script has not been run.

## After the correctness fixes

AddressSanitizer and UndefinedBehaviorSanitizer found [a missed time limit](bugs/long_step_ends_time_limit_checks.md).
`test_loop_affinity` saw no migration, presumably because its query was slow enough to leave its loop; it passes with a shorter one.
At `5f89715` there was no report, and 1,111 tests passed. The test of `top` failed: it waited for any account's
writes, and `KILL QUERY` now commits. It now waits for the writer's.

### The failed ThreadSanitizer run at `62672bf`

215 tests passed. The session histories `network` and `failover` failed, and six reports passed the filter.

- **Error 1213 without a fault.** In both logs, the owner's event loop had waited for 262 or 383 ms with under 4 ms of CPU
  time, and its standby had taken over. Machine load was the first guess, and wrong. A repetition that recorded when report
  files grew failed in the same way: both unplanned silences ended as that server wrote its first report, a false one about RocksDB.
  The runtime loads debug information for that report, and the server is silent meanwhile. The script now sets `symbolize=0`, and
  `race_reports.py` symbolizes afterwards; the OpenSSL suppression needed symbols, and moved there. No test changed.
  Both scenarios then passed at a load average of about 100, with 23 filtered reports.
- **The six reports** were the destruction of an `SstFile`, in three processes. Two name an earlier `Read`, and four lack the earlier read's stack. RocksDB orders the two by
  atomic reference counts, which are not instrumented. `SstFile` now tells the sanitizer that reads which have returned precede its destructor.
  A scratch program that orders a read and the destructor by a relaxed atomic gave six reports before that change, none after it,
  and one with a planted race.

After `6e5feb7`, those two scenarios and the tests of gateways and broken links passed, 42 in all, with no report.

**None of the three complete runs after that passed.** They shared 32 CPUs at load averages of up to 160.

| Sanitizer | Commit | Result |
|---|---|---|
| Address | `1e17a82` | 1,315 passed, with no report. In `test_session_histories[storage]`, an owner was silent for 256 ms, and the takeover failed a move. |
| Address | `61f4e0b` | All 1,323 passed. The script failed on one report file, with the single line "Unable to get registers from thread", probably from a process that was killed during its leak check. |
| Thread | `35f1c22` | 219 passed, with no report. `test_session_histories[process]` had such a takeover, and in `[combined]` the bulk client made no progress for 58 s. Neither cause was traced. |

## After the recovery and import fixes

The load average was 50 to 105 on 32 CPUs. The later runs used `7469ee2b` with the fixes below.

| Sanitizer | Commit | Tests | Reports |
|---|---|---|---|
| Thread | `a83cb1bc` | All 335: 331 passed and **4 failed** | 13, all of [one cause](bugs/thread_lock_count_address_outlives_its_thread.md) |
| Address | `a83cb1bc` | Stopped after 1,093 of 2,322: 1,080 passed, 12 were skipped or expected failures, and **1 failed** | None |
| Thread | Later | 60 passed, and 3 were expected failures: the histories `process` and `failover`, the hand-over below, the new recovery tests, `KILL`, lost replies and disconnected calls | None |
| Address | Later | Stopped after 214 of the 517 in changed files and the history `process`: 207 passed, and 7 were expected failures | None |

| Failure | Cause |
|---|---|
| `check_handover_confirms_an_earlier_reply`, thread | The runtime sleeps for 1 s at each exit. The move had completed, but `tenantdb move` kept the gateway paused until its locks were dropped. The script now sets `atexit_sleep_ms=0`, and the test passes. Races during an exit are less likely to show. |
| `test_mixed_abuse.py`, both | It kills a server above 512 MiB of resident memory, and the sanitized ones had 751 and 869 MiB. The script now omits it. A scratch copy without that check passed under both, and is counted in the later runs. |
| The history `process`, thread | An owner was silent for 255 ms, and its race report was written 40 ms later. The takeover gave clients error 1213. It passes without the race. |
| The history `combined`, thread | The sanitizer's slowness and the load. Before any fault, the bulk client's statements took up to 14 s each, so its transaction missed the 60 s. It was not repeated. |

The first AddressSanitizer run covered `tests/faults` and every test file that had changed since `0b3298d3`. It did not reach 63 import tests (definers, the switch, its matrix and WordPress),
nor most other integration files from `test_dumps.py` on, among them those of gateways, sessions, queries and stored programs. The second did not reach the changed import tests, the new
recovery tests, or the changed files after `test_metadata_locking.py`.
