# Routes without etcd, and around a broken link

## Problem

At `24c602a`, a gateway watched only an account's owner. It learned of a takeover by polling etcd every
50 ms after 600 ms of silence, and a session whose route failed read etcd itself, for up to 500 ms. With
ownership passing by one message, etcd may not even know the owner. A move to a server that one gateway
could not reach reported 10.7 ms, while the client waited 10.2 s and was disconnected.

## Learning of a takeover

| Option | Verdict |
|---|---|
| An etcd watch for each account | Puts etcd back on the path, with a watch for each gateway and account |
| Connect to the standby once the owner is silent | The gateway's silence timeout and a handshake would add to every failover |
| Always watch the standby too | **Chosen.** Streams are per server, and a server's standbys lie on 8 peers. |

Lookups moved to background tasks, one for each source, so that a frozen etcd or a silent server delays no
session. They were not compared by measurement; a scripted test bounds the push at 10 ms of virtual time.

## Reaching an owner behind a broken link

| Option | Verdict |
|---|---|
| Refuse a move unless all gateways reach the destination | One bad web host could block a drain, and a link can break later |
| The other member forwards sessions in the MySQL layer | Reports and pings need the same path, so three forwarders |
| Relay any RPC stream, named by an address | **Chosen.** The relay passes on the caller's role, since a gateway must not gain a server's, and dials only servers that it knows. |

The client's longest wait in that move is now 0.23 s, without an error (one run, on a busy machine). An
established session waits longer before it changes path, because leaving loses its named locks and temporary
tables, and 0.6 s of silence is only two lost packets.

A server cannot be its own relay. In a cluster of two, a broken link between them is a failover.

## Listing accounts

For each page, etcd 3.4 walks its index to the end of the requested range. Larger pages had only divided the
quadratic cost. Each page now ends with the prefix that the previous page's keys shared. In a model of that walk
with 50,000 accounts and pages of 100, a key is visited fewer than 40 times instead of 250.
