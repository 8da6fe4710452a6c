# Default variables of an account

A site that came from a server with another `time_zone` or `sql_mode` got other results, and nothing could change the defaults.

## Invariants

1. The defaults are one entry of the system database, with the key `g`: a format version and a list of assignments. They are
   therefore as durable as logins, and no server's settings affect an account after its creation.
2. A session copies those assignments into its own when it logs in or is reset, and never when it resumes. Its exported
   state still means "the built-in values, then these assignments". So no later `SET GLOBAL` and no change of owner changes an open
   session, and an owner of the previous release can resume it.
3. `SET GLOBAL` does not commit the open transaction, and a rollback does not undo it.

## Options

| Option | Verdict |
|---|---|
| Server settings that every session reads | A move between servers with different files would shift an account's times. The settings apply only at creation. |
| Reading the defaults again on resumption | A move would apply a `SET GLOBAL` in the middle of a transaction. |
| Committing implicitly, as `CREATE USER` does | It commits what MariaDB would let the client roll back. |
| Always a separate transaction | It has no receipt, so a failover repeats `SET GLOBAL n = @@global.n + 1`. |

A statement outside a transaction that assigns only global values commits as any write does, with a receipt. Inside a transaction, or
beside session assignments, it uses a separate transaction and rules out a replay of the open one. That transaction has no receipt, since
the rest of the statement must still run. Instead the entry lists the last change of each of 100 sessions: the statement's number
and the values before it. A repeated statement finds itself there, reads those values again, and writes nothing.

## Limits

An owner of the previous release ignores the entry, so sessions that start there get the built-in values. Set defaults after the last server is upgraded.
A named time zone must be in the `tzdata` of every server; where it is missing, logins fail with that message instead of using UTC.
