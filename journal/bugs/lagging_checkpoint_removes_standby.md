# A standby whose checkpoint lags is removed

- Status: fixed
- Kind: promise
- Reproducer: `tenantdb-simulator --seed 3183` and `--seed 7258`, shortly after `61d44ecb`. Both draw a `checkpoint_size` below 200 kB.
  On real processes with default storage settings, intermittently: `bench/statement_rates.py --loads parallel_wide_mb`; see [below](#on-real-processes).
- Found by: the simulator's check that a seed without faults changes no role
- Symptom: A server's own accounts write faster than it checkpoints. Owners on other servers then remove their standbys on it. With two servers they commit alone for a while.
  The server needs no accounts of its own: the records of its standbys are enough.
- Cause: `AccountCopy::append_records` waits in `StoreContext::wait_for_wal_capacity` at the same WAL size as the server's own commits. That stops the whole link until the
  checkpoint ends, and the owner's feeds time out after 1 s, or 1.75 s with a large commit in flight.
  The replication window does not help, since it cannot delay commits that are already sequenced.
- Fix: Links' records pass a lagging checkpoint, and heartbeats make their owners delay further commits; see [the design](../replica-backpressure.md).
  The same holds for a record queue whose spill lags.
- Test: `OverloadTest.StandbyAcceptsRecordsWhileItsOwnCommitsWaitForACheckpoint`, `LargeCommitsWaitAtTheOwnerForTheCheckpointOfItsStandby` and
  `StandbyWhoseCheckpointsFailDelaysNoCommitForLong`
- Cost: Large commits wait for their standby's checkpoint, for at most 10 s, as they do for their own server's. A heartbeat reply has one more field.

## On real processes

All runs used `166c4fef` and two servers on one disk, with every account owned by `s0`. Each client inserted 1 MB statements into its own
account, as in `parallel_wide_mb`. Other work shared the disk and the 32 CPUs, at load averages of 9 to 74. The runs ended after 530 to
850 MB, to bound their disk use, so they cover only the first one or two checkpoints of the default size.

| Clients | `checkpoint_size` of `s0`, `s1` | Runs | Runs with removals | Removals in those |
|---|---|---|---|---|
| 8 | Default (256 MiB) on both | 9 | 4 | 1, 1, 2, 5 |
| 8 | 1 GiB, default | 2 | 1 | 2 |
| 8 | 1 GiB, 224 MiB | 3 | 0; `s1` stalled for 1.1 to 1.5 s | |
| 8 | Default, 64 MiB | 3 | 0; `s1` stalled for at most 0.7 s | |
| 32 | 1 GiB, default | 6 | 3 | 31, 35, 64 |
| 96 | 1 GiB, default | 4 | 1 | 72 |
| 8, 32 or 96 (control) | Default or 224 MiB, 1 GiB | 14 | 0 | |

The metrics and logs of the four failing runs with default settings show the same sequence:

1. The first checkpoint of `s1` starts at 256 MiB of WAL and lasts over 5 s. `tenantdb_io_window_bytes` falls to between 128 and 253 KiB,
   so the checkpoint yields the disk to the WAL that it must keep up with.
2. `tenantdb_wal_recovery_bytes` of `s1` stops at 512 to 515 MiB, just past twice `checkpoint_size`, and `s1` writes no more WAL.
   `s0` reaches its own limit at about the same time, but has already sequenced commits that `s1` has not accepted.
3. After 1.7 to 1.8 s, `s0` logs `removed the standby: ... commits_alone=true: s1: no acknowledgement: server=s1 timeout_ms=1000`.

CPU starvation does not explain the stall. In its sampled part, no event loop of `s1` waited more than 20 ms in total for a CPU
(`/proc/PID/task/*/schedstat`), and `s1` answered `/metrics` at each 0.2 s sample. The run with 72 removals had a load average of 11.
The shared disk does matter: the checkpoint must outlast the feed timeout, and removals were rarer when other work used the disk less.

The standbys return quickly, so `status` after the load misses most removals; read `tenantdb_standby_removals_total` instead. It listed no account
after those four runs, and all 32 as `no_standby` after the run with 64 removals. The run in [the cost of the fixes](../cost-of-fixes.md) that ended
with 8 degraded accounts fits this cause, but its logs were not kept.

This script prints the number of removals. Run it with `PYTHONPATH=tests:bench` and the argument `s0`; `s1` is the control.
It made four of the runs with 32 clients, of which one failed, and those with 96 clients and 7 statements each.

```python
import sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from statement_rates import CPU_PLAN, Environment, TenantDb, make_loads

load = make_loads()["parallel_wide_mb"]
with tempfile.TemporaryDirectory() as directory, closing(
    TenantDb(Environment(Path(directory) / "cluster", CPU_PLAN, {}), copies=2)
) as system, ThreadPoolExecutor(32) as executor:
    server = system.cluster.get_server(sys.argv[1])  # Its WAL limit is not reached.
    server.configure({"storage.checkpoint_size": "1GiB"})
    server.restart()
    accounts = [system.cluster.create_account(server="s0") for _ in range(32)]
    for account in accounts:
        account.execute("CREATE DATABASE shop", "USE shop", *load.setup_statements)
    list(executor.map(lambda account: account.execute("USE shop", *[load.statement] * 19), accounts))
    print(system.cluster.servers[0].read_metrics()["tenantdb_standby_removals_total"])
```
