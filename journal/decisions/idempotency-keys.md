# Idempotency keys with a logical issue time

## Problem

A proxy can deliver an abandoned write after a later delete ([A1](../bugs/a1-abandoned-writes.md)). A repeated delete by filter removes records that did not
match the first time. A table of keys solves the second, but not the first: the late request has a key that the shard has never seen, or has already expired.

## Design

The data shard stores a key in the command that applies the write. A cancellation stores it without a write, which covers the unseen key.
An issue time covers the expired one. It must show that no key has expired that was stored after it was issued.

| Issue time | Verdict, by reasoning |
|---|---|
| The client's wall clock | The fault model allows wrong clocks |
| Shard time from a read | A leader's unlogged time can be ahead of its successor's. A cancellation could then expire before the issue time |
| Logged shard time, compared with the expiry cutoff | Safe in one shard. Another shard's clock is unrelated, and adding the shard ID fails for a collection that moves away and returns |
| **The sequence number of one of the collection's stored keys** | Chosen. Keys expire in order, so "that key is still stored" is exactly the condition |

A collection without keys has no state, so its sequence starts again. A 63-bit generation, hashed from the first key and its log entry, tells those runs apart. It also refuses
the issue time of another collection or of a cluster that was restored. `POST C/issue_time` cancels a random key, so it needs no mechanism of its own.

To move a collection, append its entries to the target's queue in order, with their generation and sequences and the target's current time. Its issue times stay valid, and its keys last
at most one more `--idempotency-age`. If the entries were dropped instead, every earlier issue time would get 412, which is safe too.

- **A repetition is an error inside the cluster.** `Admit` and `Apply` return `AlreadyExists`, and the gateway reads the stored result. So a repetition
  normally logs nothing, a chunked one stops at its first chunk, and no batch that was pushed to a query node gets the first attempt's offsets.
  The gateway also reads the key after 413 and 422, which can refuse a repetition before the shard sees it.
- **A delete by filter stores its count with its batch**, and stores its key even without a match. A batch has one key, so keyed deletes that conflict with other writes
  are committed one at a time instead of in groups. That cost is not measured.
- **Only `Admit` applies the tenant's limit**, and the leader's maintenance command carries the expiry cutoff. So nodes may differ in both flags.
  Evicting keys at the limit was rejected, because a repetition without an issue time would then be applied twice, silently.
- **A checkpoint stores pages of 64 queue positions.** One Pebble key per entry would cost a write and a deletion for each request. Chunks that end with each checkpoint, as in the
  deduplication table, would differ between replicas.
- **Responses of writes carry no issue time.** That would save one request per collection in ten minutes, but needs a path through every protocol of deletes.

## Cost

Three alternating runs, on cores of a machine with other load. "Before" precedes the [division of the service](shard-packages.md) too.

| | Before | After |
|---|---|---|
| `shard` `BenchmarkAppend`, no key, ns | 2,142; 2,112; 1,921 | 1,956; 2,091; 2,075 |
| `gateway` `BenchmarkRequest/upsert`, no key, CPU µs | 104; 138; 85 | 120; 114; 72 |
| The same, allocations | 18 | 18 |
| `shard` `BenchmarkStoreKey`, with encoding for the checkpoint, ns per key | | 503; 489; 588 |
| The same, heap bytes per key | | 145 |

A write without a key has the same bytes in the log, and pays two header lookups. A key adds 49 bytes to a command. At 50,000 keyed writes per second,
ten minutes take 4.4 GB across the cluster, times the replicas. The first estimate was 1.4 GB. An entry has 72 bytes; the rest is its index and spare capacity.

## Tests

The simulation's model client repeats, duplicates, cancels and replays keyed writes under faults. Without the check in `Apply`, which leaves that of `Admit`, 27 of 41 seeds fail.
Without the check of the issue time, 13 of 46 fail.
