# Routing unmodified clients

## Problem

Chroma's clients know one URL. Behind a round-robin load balancer, nearly every request of a large cluster enters at a machine that does not
own its collection, so its body and its answer cross one more link. The test machines' links are the first limit ([cells](cells.md)).

## Options

| Option | Result |
|---|---|
| A map of 65,536 hash prefixes to nodes | Not built. A shard's move would change hundreds of lines. Ranges have equal widths, so HAProxy computes the range with one multiplication, and the map has one line per range |
| A sidecar that writes HAProxy's runtime socket | Not built: one more process to supervise. HAProxy's own Lua task polls instead, outside the request path |
| Addresses in the table | Designed, then dropped. Each node would need an advertised HTTP address, and Lua would have to resolve names. The table has node names, which the operator's `server` lines already carry |
| **Names per range, polled five times a second** | Chosen. HAProxy followed a change after 38 ms in one test run |

`get_or_create` has no collection ID. Its catalog is in the shard of the tenant's hash, so the same table routes it with no further hop.

Batches above 2 MiB are not routed. A load of 30,000 records/s is 72 MB/s of JSON, which is more than one link carries.

## What failed

`map_str_int` on the map's `ranges` line made HAProxy parse every value of that file as an integer, and it silently dropped the node names.
Requests still succeeded, by round robin. The test therefore requires the expected node three times in a row.

## Cost

HAProxy 2.6 used 11.5 s of CPU for a run of 44,000 steps plus its load and audit, so under 0.26 ms per step, on a busy machine.
The official Python client and `logvec bench` ran through it against three servers, with no failed request and no wrong answer.
The runs on separate machines used the generator's own routing, not HAProxy.

## Reads on a paused node, and the queue

A read that HAProxy had sent to a paused node waited for the whole pause.

| Option | Verdict |
|---|---|
| `retry-on response-timeout` | Not built. Every attempt has the same timeout, so a valid read of 10 s would always fail |
| `on-marked-down shutdown-sessions` in one backend | Not built. It also closes the client's connection, and would break writes at a false positive |
| **Reads pass through HAProxy twice.** The inner backend ends them at a missed health check, and the outer one repeats them | Chosen |

With a pause of 4 s at 4,500 steps/s on an idle machine, the slowest query took 1,012 ms, of which at most 600 are detection. On a busy machine it took 1,180 ms, against 5,079 before (one run each).
The cost is CPU: at 2,000 requests/s, 0.55 cores instead of 0.40. Buffers of 80 KiB, which would cover 3,072 dimensions, took 877 MB in an overload, so they are 40 KiB.

A limit of 128 connections per core would make HAProxy refuse the excess, but without regard to tenants, and a few hundred slow requests of one tenant would block a node.
So the limit is 4,096, and the [node](load-controller.md) refuses. With 8,000 clients, HAProxy's default pool ratios made it connect anew for most requests: 876 of 899 connections were under
a second old, and none with the higher ratios. Goodput at 3C was 9,000, 6,600 and 11,800 requests/s before that change, with HAProxy on 9.4 cores.
After it, and after other changes to the servers that did not raise their goodput without HAProxy, it was 22,000, 22,400 and 19,500, on 5.4 cores.
