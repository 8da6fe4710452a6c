# Support records, the viewer role and the HTTP API

The features of this entry are not in the product. See [the removed features](removed-features.md).

## Problem

Audit lines lacked the operator, the address and the parameters. Every certificate that could look could also drop. `pt-query-digest` parsed no slow statement, nothing showed a lock's holder,
and a control panel had to call the account's owner, with an operator's key.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where do the records live? | etcd must stay small for a million accounts. The account's own data would follow moves, but each record would be a commit, in the customer's history and quota, and would wake idle standbys. | Files on the server that did the work, merged by the command. The price is a request to every server, and that a lost server loses its part. |
| How does a viewer read etcd? | An etcd user with read permission needs root to be added to an existing cluster, and etcd before 3.4.42 lets any accepted certificate write. | As a gateway does: through a server, with a certificate that etcd refuses in the handshake |
| How does the HTTP API reach the owner? | A redirect needs no forwarding, but the panel must then reach every server, and repeat requests during a move. | An RPC with five operations. The first server checks the role and records the change. |
| How does it create a database or a login? | Writing the catalog directly would repeat the checks of names, and the claim of a login in the directory. | SQL as the main login. `PUT` and `IF NOT EXISTS` make each request safe to repeat on another owner. |

A viewer's RPC connection must not use the relay or its prefix, since the target would take the caller for a gateway.
Showing an account's limits had been a commit, because the command's `expected_server` counted as a limit.
