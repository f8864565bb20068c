# Limits that span nodes: keys, request rate and connections

All measurements are from a shared 32-core machine, at a load average of 85 to 145 unless another is given.

## Revoked keys on an isolated node

A query node served its cached keys for as long as it could not read the system shard. That keeps data traffic running
while that shard has no leader, but a node that reaches the data shards and not the system shard accepted a revoked key
without limit. The node cannot tell the two cases apart.

| Option | Consequence |
|---|---|
| Read the system shard for each request | One shard on every request's path |
| A lease of seconds that a revocation waits for | "Revoked within seconds" holds always, but losing the system shard's majority stops all tenants within seconds |
| Expire the cache after minutes (chosen) | Revocation takes 200 ms normally and at most `--key-cache-timeout` in a partition |

The default of 5 minutes equals `--replacement-delay`, which is sized for a reboot. The age is counted from when the last
successful refresh was sent, and is computed per request, so a paused process does not serve old keys when it resumes.
An expired node answers 503, not 401, because the key may be valid, and it fails its readiness probe so that a load balancer
prefers other nodes. With real processes, a 5 s timeout and routes to the log nodes removed, a key revoked meanwhile got 200,
then 503, and 401 one second after the routes returned.

## Request rate

Each node enforced the whole quota, so a tenant got the quota times the node count.

Dividing the quota by the node count was rejected without building it: a client with one connection would get one node's
share. A call to a per-tenant owner adds a round trip to each request. Instead each node decides from a local copy of the
tenant's debt, and exchanges the debts of active tenants with the system shard's leader every 100 ms, in one read that needs no
quorum. An excess admitted between exchanges remains as debt.

| Nodes | Offered per second | Admitted per second (quota 100, 60 s of virtual time, including the burst) |
|---|---|---|
| 1 or 8 | 90 | 90.0 |
| 1 | 1,000 | 101.7 |
| 8 | 1,000 | 102.2 |
| 50 | 1,000 | 102.0 |
| 2, no leader | 1,000 | 203.3 |

The first version dated a charge at its arrival at the leader, which lost one interval of repayment: one node admitted 1,089
requests where the existing test expects at least 1,090. Charges are now dated one interval earlier.

On real clusters with two query nodes, one tenant sent 2,000 queries/s against a quota of 200 for 10 s, and 2,206 to 2,230 were
admitted (2,200 with the burst). Another tenant sent 200 queries/s from another process:

| Cluster | Its p99 alone, three runs | Its p99 beside the limited tenant |
|---|---|---|
| `logvec up`, HTTP, load average 86 | 7, 8, 8 ms | 22, 12, 12 ms |
| Network namespaces, HTTPS, load average 118 | 11, 14, 13 ms | 51, 82, 88 ms |

The second row misses 50 ms. There the limited tenant's own p99 was about 1 s, and its generator started each run without
connections and could open 1,024; see [TLS handshakes](#tls-handshakes). An earlier attempt sent both tenants through one connection pool, at 5,000 queries/s
against a quota of 500, and measured 82 to 1,847 ms, which includes waiting in that pool.

## TLS handshakes

The first guess was that a 429 closes its connection. It does not: 20,000 requests used as few as 21 connections. But the other
tenant's p99 followed the number of connections that the limited tenant opened: 4 to 6 ms with 21 to 63, 71 to 96 ms with 347 to 383, and
1 to 2 s with 1,024. A client pool opens a connection whenever all of its own are busy, so one stall starts handshakes, which
prolong the stall. Handshakes precede authentication, no quota covers them, and requests waited behind them in Go's run queues.

Now at most one handshake per four processors computes at a time. It holds its slot only between a read and the next read or write,
so a stalled client holds none. The measurements use one query node with `--processors 4` and an RSA-2048 certificate, and two
open-loop generators: 200 queries/s, and 2,000 against a quota of 200 for 5 or 10 s. The versions ran alternately.

| The limited tenant sends | Load average | Other tenant's p99 in ms, before | After |
|---|---|---|---|
| Poisson arrivals | 9 to 46 | 71, 4.0, 5.9, 3.7 | 4.1, 4.0, 3.4, 3.5 (alone: 3.0 to 6.1) |
| Bursts of 500 | 5 to 24 | 76, 165, 688 | 5.0, 22, 13 |
| A new connection per request | 5 to 26 | 45, 313, 1,503 | 5.1, 23, 9.2 |
| Poisson arrivals | 57 to 102 | 2,219, 1,034, 96 | 49, 1,382, 86 (alone: 6 to 41) |
| Bursts of 500 | 58 to 100 | 3,101, 1,363, 408 | 82, 51, 139 |
| A new connection per request | 55 to 96 | 3,348, 6,719, 2,335 | 51, 18, 18 |

With the machine's cores oversubscribed several times, 50 ms is still missed, and the run with 1,382 ms is unexplained.

The cost is a lower rate of handshakes. At 2,000 new connections per second they now queue for 5 s to more than 10 s, where an
otherwise idle node took 5 to 15 ms at the median. The queue is shared, so another tenant's *new* connections wait in it too: before
the handshake nothing identifies a tenant. A deployment with such clients should end TLS at its load balancer.

## Connections

Clients without a key could hold all 16,384 connections of a node for two minutes at a time. A limit per address does not
work behind a load balancer, and a short timeout only makes them reconnect. At the limit, the node now closes the oldest
connection that has never presented a valid key, once that is 1 s old. Below the limit nothing changes.

A tenant with a valid key could still hold every connection. Refusing those above a share would leave slots unused and cause
more handshakes. Instead they are served, and stay evictable: a key protects a connection only while its tenant has fewer protected ones
than remain for others. One tenant keeps at most half, a second a quarter. A connection counts for the first tenant that protects it,
which behind a load balancer is approximate.
