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
