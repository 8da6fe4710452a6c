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

## Expression traits

`Type` is a data type, as the catalog, the row and key codecs and the binlog use it. `ExpressionType` adds `ExpressionTraits`, which describe an expression and are never stored.
Conversions take an `ExpressionType` as their source and a `Type` as their target.

| Option | Verdict |
|---|---|
| The traits as a member of `Type` | The first version. Nothing kept them out of a column's definition. |
| A second parameter beside the type | Every conversion, comparison and formatting function needs both. |
| A derived type | Chosen. Both implicit copies that would drop traits are compile errors: into a `Type`, and back from a reference to one. That check found two conditional expressions that would have dropped them. |
