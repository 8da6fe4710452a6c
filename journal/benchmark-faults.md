# Faults of the move benchmark

The benchmark flattered tenantdb in several ways, so no gain was judged until they were fixed.

| Fault | Fix |
|---|---|
| A stall left out the time that a client was behind its schedule | It counts from the scheduled time. Think time now extends the schedule; otherwise a client with 200 ms transactions queued behind itself, and that counted as a stall. |
| The window without a move lasted at most 0.9 s | It is as long as the move's, and starts 1 s after the move |
| One database of the mover had traffic | `--active-databases 40` |
| etcd had one member | Three |
| Page clients ran out of ephemeral ports | They close with `SO_LINGER` 0 |
| MariaDB ran only with a thread per connection | The system `mariadb-thread-pool` |

All processes still share one disk.

## `24c602a` with the fixed benchmark

`bench/run move --moves 20`, three runs each, alternately, on an otherwise idle 32-CPU AMD EPYC virtual
machine. The right column's build has a few later correctness fixes and no change for speed. Times are in ms.

| | One active database | 40 active databases |
|---|---|---|
| Median stall | 14.6, 12.7, 12.2 | 13.1, 14.6, 12.7 |
| Longest stall | 101, 33.6, 40.4 | 37.2, 38.7, 121 |
| Median without a move | 8.0, 7.9, 8.5 | 7.6, 9.1, 8.5 |
| Longest without a move | 354, 28.7, 26.2 | 20.6, 51.9, 20.3 |
| Pause | 3.1, 3.1, 3.0 | 3.1, 2.9, 2.9 |
| Fence to first write | 6.3, 6.8, 7.0 | 6.6, 5.9, 6.2 |
| Duration | 1,475, 1,214, 1,271 | 1,282, 1,384, 1,320 |
| Copied MB | 801, 784, 791 | 792, 815, 795 |
| Stolen CPUs | 0.51, 0.10, 0.03 | 0.06, 0.04, 0.13 |

We expected traffic over 40 databases to lengthen the stall through a cold destination. It did not.
The longest wait *without* a move is already over 20 ms in every run, so a p99 of 10 ms cannot be reached
by changing moves alone.
