# Status page and deployment checks

## Where the page is served

| Option | Result |
|---|---|
| A script on the public port that asks for the key and polls JSON | Exposes an operator page to the internet, keeps the admin key in a script, and adds HTML to a gateway that only sends JSON |
| Rendered on the diagnostics port (chosen) | The browser's basic authentication carries the key. With no script, the Content-Security-Policy can forbid all scripts |

Node statistics travel in the existing heartbeats, so the page does not call other query nodes. Heartbeats carry at most 32
values, which is too few for per-shard figures; those come from one read per shard, without a quorum round, when the page
is requested. So the shard table still shows backlogs while the system shard has no leader. Latency comes from the
differences of the request histograms, which adds nothing to a request, at the price of bucket bounds instead of exact percentiles.

The first screenshot said "every registered node is live" above a drained node that had stopped; the sentence now covers only
nodes in service.

## What following the guide found

The guide was followed in network namespaces, with each node confined to the files of the container image.

- It set `--wal-bytes` on the founders' command line, so a node added later had a tenth of their budget. The status page showed
  28% beside 3%. Log settings are now in the common environment.
- It did not say that the credentials are readable only by their owner, or that the seeds need updating after a retirement.
- Counters with labels did not exist before their first increment, which hides the first error from `rate`. Object store errors
  and refused appends now start at zero.

## Fuzzing

Each fuzz target ran for 15 s with two workers, which is a smoke test and no more. One found a fault: the S3 stand-in answered a
truncated upload with 500, which clients retry, instead of 400. A Raft snapshot chunk has no target of its own; its header is
CBOR, and its entries and keys have targets.
