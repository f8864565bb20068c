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
otherwise idle node took 5 to 15 ms at the median. The queue was first in, first out, so another tenant's *new* connections waited in it too.

## The order of handshakes

At 10,000 queries/s against a quota of 1,000, the other tenant's p99 was 74, 20 and 126 ms over HTTP, and 4,988, 107 and 78 ms over HTTPS.
Both clients ran in one process on the server's cores, at a load average of up to 57.

The HTTP misses came from the measurement. The same test and server on 8 otherwise nearly idle cores gave 3.5 ms (HTTPS: 40 ms; one run each).
The test now gives each client a process, and `-quota-cores` separates their cores from the node's. The limited client needs 1.2 cores, more than the node.

The HTTPS misses remained: 9.5 and 233 ms, with single requests of 0.4 and 1.3 s. A profile of the second run has 8.0 s of CPU in 9 s, on 4 processors:

| Suspect | Finding |
|---|---|
| Cost of a refusal | Authorization, the error body and discarding the request take 0.28 s for about 80,000 refusals. Socket calls of all requests take 2.2 s |
| Refusals lower the admission limit | No: the quota is checked before the gate, which never sees them |
| Quota exchange | No samples |
| Handshakes | 1.8 s for about 1,060, all through one slot |

So the node was mostly idle, and the delay was the queue. The limited client opens 1,024 connections at its start, and the other
tenant's first connections landed among them. A handshake also rejoined the end of the queue after every read. A TLS 1.3 client
sends its request once it has sent `Finished`, so that request waited for a whole pass of the queue, even if the pool had another connection by then.

| Option | Verdict |
|---|---|
| More slots | Not built: it divides the wait by at most 4, and takes the processors from established connections again |
| Newest first | Not built: old waiters starve, and hold connection slots |
| Round-robin by source address alone | No effect behind a load balancer, or in this test |
| Round-robin by address; within one, started handshakes first, then new ones alternately from both ends | Chosen |

The versions ran alternately over HTTPS, at a load average of 29 to 134 that came mostly from other cores. Both clients have one address,
so the gain is that of the order within an address. Its two rules were not timed separately, and only a unit test covers the round-robin.

| Order | Other tenant's p99, ms | Its slowest request, ms | Limited tenant's slowest success, ms |
|---|---|---|---|
| First in, first out | 7.5, 161, 133 | 804, 1,242, 1,542 | 1,066, 1,273, 1,530 |
| Chosen | 3.9, 15, 11 | 9.3, 26, 18 | 256, 296, 280 |

Still open: a sustained excess of handshakes delays new connections from the same address, because nothing identifies a tenant
before the handshake. A deployment whose load balancer hides addresses should end TLS there.

## A tenant at ten times its quota

One tenant sent 10,000 queries/s against a quota of 1,000, and another 200 queries/s, to a query node with 4 processors. The
other tenant's p99 stayed within the target of 50 ms in all three runs of each protocol. The node and each client had their own
process and cores, which they shared with the rest of the cluster: 8 cores of a 32-core AMD EPYC whose other cores were busy (load
average 43 to 164). Both clients start without connections, from one address, and the limited one opens up to 1,024.

| Protocol | Other tenant's p99 alone, ms | Beside the limited tenant, ms | Its slowest request, ms | Limited tenant's successes; 11,000 expected |
|---|---|---|---|---|
| HTTP | 5.4, 5.8, 4.4 | 13, 9.1, 5.1 | 34 | 10,996 to 10,998 |
| HTTPS, RSA-2048 | 3.7, 9.7, 9.6 | 3.9, 15, 11 | 26 | 10,855 to 10,933 |

```sh
taskset -c 12-19 go test ./test/e2e -run TenTimes -v -count 3 -quota-duration 10s -quota-cores 12-15:16-18:19
```

## Connections

Clients without a key could hold all 16,384 connections of a node for two minutes at a time. A limit per address does not
work behind a load balancer, and a short timeout only makes them reconnect. At the limit, the node now closes the oldest
connection that has never presented a valid key, once that is 1 s old. Below the limit nothing changes.

A tenant with a valid key could still hold every connection. Refusing those above a share would leave slots unused and cause
more handshakes. Instead they are served, and stay evictable: a key protects a connection only while its tenant has fewer protected ones
than remain for others. One tenant keeps at most half, a second a quarter. A connection counts for the first tenant that protects it,
which behind a load balancer is approximate.
