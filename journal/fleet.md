# A fleet of 408 servers and a million databases

## Setup

`bench/fleet.py` on virtual machines: 34 with 4 cores and 12 servers each (one event loop, a 64 MiB
block cache, the machine as the zone), three with 4 cores for etcd, and one with 8 cores for all
clients. Traffic between machines went through user-space tunnels, which took up to half a core on
each. There were two copies of everything. 2,040 accounts of 10 databases took Zipf traffic over
6,000 connections, and 97,960 idle accounts had 10 databases with one row each. The binary was that
of commit `b9f7e7d`. Each column is one run.

## Without faults

| | 20,400 databases, 50 moves | 1,000,000 databases, no moves | 1,000,000 databases, 50 moves |
|---|---|---|---|
| Commits/s, of 20,000 offered | 19,994 | 19,768 | 18,738 |
| Client errors; lost or repeated writes | 0; 0 | 0; 0 | 0; 0 |
| Commit p50, p99 | 68 ms, 994 ms | 84 ms, 1.4 s | 123 ms, 7.0 s |
| Completed moves; per hour | 5,714; 273,000 | | 6,885; 205,000 |
| Write pause p50, p99, maximum | 17, 94, 407 ms | | 25, 132, 542 ms |
| Median server: CPU, memory, descriptors | 9.5%, 68 MiB, 282 | 7.9%, 57 MiB, 136 | 10.7%, 78 MiB, 270 |
| Busiest etcd member: CPU, memory | 136%, 313 MiB | 27%, 510 MiB | 154%, 562 MiB |

- The 408 empty servers were ready about 6 s after a simultaneous start. Creating the idle accounts
  took 460 s, with etcd's machines the busiest. Its database then had 85 MB.
- A server's cost hardly depends on its idle databases: fifty times as many changed little.
- The moved accounts are small, so moves per hour measure the protocol and not the copy.
- The commit latency is bad, and not explained. It is as bad without moves, and no server exceeded
  17% of a core. The one client machine and its tunnel are suspects; no run separated them from the
  servers. The write pause is the servers' own measure, not a client's.

## Losing a machine: etcd collapsed

Under 10,000 commits/s and 50 moves, one machine with 12 servers was destroyed, and 10 s later
etcd's leader was killed. **The fleet did not recover.** etcd stopped answering in time within
seconds of the first fault, and was still saturated three minutes later. The logs of the first 80 s
show no failover, so the lost machine's accounts stayed down. The run ended without its final check
of the data.

Each remaining member had logged over 20,000 abandoned TLS handshakes. About 6,000 accounts needed a
CAS at once; requests then exceeded their 500 ms timeout; each timeout closed its connection, and
each resend opened another. The handshakes alone kept etcd too slow to answer, so the overload
sustained itself. A single client ([directory-client.md](directory-client.md)) could not show this.

Now a timeout cancels only its HTTP/2 stream, and a process makes one handshake at a time with each
member, which it completes even if the request has expired. With that, the count of abandoned
handshakes stopped rising under the overload below. **The loss of a machine has not been repeated
with this change.**

## Starting everything at once: still open

All servers were then killed and started together with the new client. None of those sampled was
ready after two minutes. Every server reads and confirms about 490 records, 200,000 in all, and etcd
stayed saturated with requests that had already timed out. Resending large reads less often, with a
timeout of 120 s instead of 10 s for the initial listing, made no visible difference within a minute
and was not kept.

Starting one machine every 2 s was still too fast: the first 24 servers became ready, and no other
had by 80 s.

The cause is the same in both cases: fixed short timeouts and resends multiply the load exactly when
etcd is slow. The client needs admission control that all of a process's requests share: a window of
outstanding requests and a resend delay that follow the measured latency, with cutovers and
failovers served first.
