# Replacing a gateway

Only the reload of certificates is in the product. See [the removed features](removed-features.md).

## Problem

A gateway's restart refused connections for 1.7 s, or for 6.4 s behind one slow query, and ended every pooled connection. SIGHUP stopped the process.
A gateway that started during an outage of etcd knew no login.

## Invariant

At most one process reads from a client's socket. The sender stops reading before it sends the socket, and reads again only if the receiver cannot have got the whole message, or has
refused it before using it. Without an answer it closes its descriptor. A session changes its gateway only by an ordinary resumption, so the owner's rules for those apply.

## Protocol

The processes of one configuration file meet at an abstract Unix socket, and each checks that the other runs as the same user.

| Step | If the new process dies | If the old one dies |
|---|---|---|
| The old one sends its listening sockets, and that of the meeting point | The old one goes on | The new one fails, or starts alone if it comes later |
| The new one accepts clients too, and confirms | The old one goes on | The new one goes on |
| The old one stops accepting | As any crash of a gateway; the old one serves the connections that it still has | Its connections end |
| For each connection, the old one sends the socket, the route and the session. The new one resumes the session, and answers. | That connection ends | The resumption finds the transaction, or replays it |
| The old one closes its stream to the owner | | |

The old stream stays open until the resumption, because its end would make the owner roll back. The resumption displaces it, and takes over its transaction, locks and temporary tables.

## Options

- **`SO_REUSEPORT`** needs no protocol, but the kernel resets the connections in the backlog of the socket that closes, it does not cover Unix sockets, and pooled connections still end.
- **Socket activation** keeps the backlog, but also ends the pooled connections, and needs systemd.
- **Only idle sessions** would be simpler by the journal, but one forgotten transaction would keep the old process for hours.
- **One channel for all connections** needs identifiers for the answers, and ends with the process that it leads to. With one channel for each, a third process receives what the first still holds.
- **TLS** would need OpenSSL's record state, which it does not export. Such connections stay.

## Without etcd

The gateway saves its routes in a file, and uses that only while the directory is unavailable, so an outdated file cannot delay a working cluster. It first asks its `directory.servers`, which know
the logins of their own copies. In a large fleet that is a small share, and asking all servers would need their addresses and one connection to each.
