# The catalog and the tenant cache

All figures are from one 32-core machine that other builds and tests kept at a load average of 35 to 100, so rates are
lower bounds and vary by tens of percent. The cluster is `logvec up` with its defaults; requests go through HTTP from a
closed-loop generator with 256 connections unless stated. CPU is per request, summed over the nodes of a role.

## Problem

A name is in one shard and its collection's log in another. Creation and deletion span both, and must still be
linearizable. The targets are 20,000 creations per second, a million collections in one database, and 1 KiB of RAM per
idle collection for the catalog and the data shard together. Every request also needs its key and tenant.

## Which shard holds a name

| Option | Result |
|---|---|
| Hash of (tenant, database) | The first design; not built. Listing a tenant's databases, counting its collections for a quota and deleting it would each touch every shard, without an atomic view. |
| Hash of the tenant | Chosen. All three are local and exact. One tenant's catalog traffic cannot use two shards, which was already true of one database. |

## Completing an intent

The plain protocol takes three Raft rounds: record the intent, change the data shard, finish the intent. A name that
became visible only at the third would make concurrent `get_or_create` calls wait for a client that may have died.

Instead the first round is the linearization point, and any reader completes what it would otherwise observe: it creates
the collection in the data shard before it reveals the ID, and deletes it there before it answers "not found". The third
round then only frees memory, so a creation leaves it to the client's next command to that shard, or to the leader.
Deletions still finish at once, because an unfinished one costs every reader of that name a Raft round.

The three-round version was not built, so the gain is counted, not timed: two entries instead of three.

| Run | Rate | p50, p99 | CPU: query, log |
|---|---|---|---|
| 1,000,000 creations by `get_or_create`, 40,000 tenants, load average 100 | 13,100/s | 17, 51 ms | 177, 233 µs |
| 200,000, 1,000 tenants, load average 60 | 17,400/s | 13, 40 ms | 133, 150 µs |
| 200,000, one database, 1,024 connections, 16 cores shared at load average 60 | 14,400/s | 63, 240 ms | 188, 169 µs |

The target of 20,000/s was not reached on this machine. At these costs it needs 6 to 8 cores that nothing else uses.

The profile is flat. On a log node, system calls take 22%, the catalog's `Apply` 17% and the data shard's 10%. CBOR
decoding is 9%, so a hand-written codec was not worth its code.

## Memory and listing

An entry is one struct, two strings, a map slot and a slot in a counted B-tree. Equal configurations are stored once, in
memory and in the checkpoint. `BenchmarkMachine`, with a million collections in one database, 36-byte names and 23 bytes
of metadata: 245 bytes per collection, 4 µs for a lookup, and 68 µs for the last page of 100. Through HTTP
with 4 connections, that page took 4.5 ms at the median among 50,000 collections and 4.2 ms among 200,000: the time is
in the read barriers of the catalog and of the three data shards that hold the dimensions.

With a million empty collections and 40,000 tenants, a log node's live heap was 735 MB, including about 125 MB of cached
Raft entries and 48 MB of deduplication table. The cluster reopened that directory in 2.9 s. The process was resident
with 1,437 MiB, because the heap could double between collections; see [runtime-settings.md](runtime-settings.md).

## The second read of a lookup

A collection's JSON has its dimension, which the data shard owns, so a lookup took two linearizable reads. Copying the
dimension into the catalog would add a Raft entry to every first write. It never changes once set, so each query node
caches it instead. `get_or_create` of 5,000 existing collections, alternating:

| | Rate per second | CPU: query | CPU: log |
|---|---|---|---|
| Two reads | 35,000; 54,700; 58,300 | 113; 111; 131 µs | 57; 56; 62 µs |
| Cached dimension | 74,700; 58,300; 91,500 | 78; 96; 94 µs | 29; 39; 36 µs |

## Tenants and keys

A cache with an expiry per key would fail when the system shard has no leader, and would let unknown keys each cost a
read. Every query node holds all tenants instead, and asks five times a second for the changes since its version. A miss
joins the next such read, so a new key works at once, and any number of unknown keys cost at most 500 reads per second.
Authentication plus a tenant lookup takes 0.7 µs and no allocation among 40,000 tenants (`BenchmarkAuthenticate`).
Through HTTP, a tenant lookup ran at 146,000/s and a database lookup, which is a linearizable read, at 58,000/s.

A cache hit can be stale: after a tenant is deleted and created again, another node could still hold the old one. The
catalog refuses the old incarnation, which keeps the answer safe, and the deleted name stays reserved for three refresh
intervals, which makes the new tenant work at once. The price is that deleting a tenant takes at least 0.6 s.

Serving hits without a leader has a price too: a query node that cannot reach the system shard keeps accepting a key
that was revoked after it lost contact.

## Deletions that got 504

An intent has no deadline, so a deletion that got 504 could complete after later writes. A deletion now locks its target
before the catalog's command: see [deletion-locks.md](deletion-locks.md).

## Large metadata

2,000 collections with 900 KiB of metadata took 3.9 GB on every log node.

| Option | Verdict |
|---|---|
| Refuse a tenant above 128 MiB | Built first, on the wrong belief that a snapshot is installed as one batch in memory: it is staged in chunks. It refused requests that used to succeed |
| A separate file, or the object store | A second copy with its own deletion, backup and full disk |
| A new checkpoint key per value | A rename would not rewrite the value, but replicas of 49a45f1 could not load such a snapshot |
| **Read the end of the existing checkpoint value** | Chosen. No format changes |

A tenant's first 48 MiB, the size of the largest listing, stay in memory, because the store has up to 48 sublevels and no filters. A read
has the value's checksum, and is repeated if a later checkpoint has replaced it. A checkpoint starts after 16 MiB of changed values, and
copies them outside the Raft loop. That load now peaks at 686 MiB per log node (one run).
