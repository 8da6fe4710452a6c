# Session recovery as state machines, and one kill table

## Problem

What happened to a session after a failover was decided by a dozen flags in five classes, and an empty
`recovered_outcome` meant "committed". A kill was kept in the account's data and in each owner's list of pending
sessions, and a resumption consulted them at four points.

## Design

`src/sql/recovery_machine.h` has the decisions as tables. `RequestMachine` runs at the gateway and `RecoveryMachine` on
the owner; they are two classes because they run in different processes. The exported state is unchanged.

**Invariant of kills: no revocation is withdrawn, and a session is registered before `admit_session` reads the table.**
A kill writes the table before it looks for the session to signal, so one of the two sees the other.

| Option for a session that arrives while its id is revoked as unknown | Verdict |
|---|---|
| Withdraw the revocation | It [revived killed connections](bugs/kill_query_revives_connection_reported_unknown.md). |
| Withdraw only the kill's own revocation | Not built: it needs a second commit, which a failover can lose. |
| Close the session and give error 1094 | Chosen. That is the documented result for a session that arrives a moment later. |

Ownership is still confirmed at several points. One check at the reply cannot replace them, because "not the owner"
must precede every effect on the session.
