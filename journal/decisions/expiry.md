# Expiry as a logged delete

## Problem

A record must be absent from 2 s after its time, never before it, and never return. Every partition, compactor and fork must agree on whether an `add` found it.

## Options

Only the second was built, so the comparison is by design and not by measurement.

| | A predicate on a replicated clock | **A delete in the collection's log** |
|---|---|---|
| Log entries | One per second and shard | One per second and collection that is in use and has expired records |
| Needs a time | Each Raft entry, batch, barrier, pushed batch, partition call and merge | One command |
| Reads and folds | Test a sorted column per part | Unchanged |
| Merges | May drop only what had expired before the next batch, with tombstones | Unchanged |
| Conditional writes, and a later change feed | Need a rule of their own | See a delete |
| Never returns | If the clock never decreases, also across a slot move | Always, so a clock that was wrong can be set back |

The delete is a logged filter, `#expires_at <= t`, on a hidden copy of the client's key. Merges inherit and remove that copy like any key, segments index it like any number, and no release
let a client write a key with `#`. The shard reads no record: a batch's header and a manifest entry carry their earliest time. Both new fields of a collection fit in its padding.

Without a request, the delete follows after a 32nd of the purge age. A longer delay would save entries, but the purge counts from the delete. A collection whose records expire
continuously therefore gets up to 32 small flushes a day.

## The clock

The replicated state is the offset between Unix time and shard time, which never runs ahead of real time. With the readings of a majority, the highest time that a majority has reached bounds the true time
from below, and the lowest that a majority has not passed from above. Expiry uses the lower bound. **A TTL must use the upper one**: after a day's outage, a TTL of an hour from the lagging clock would end when that catches up.
For the same reason a node ignores a brief backward step too.

After a restart of all nodes, an outage and a step look alike. Trusting the clocks loses data in a step, and distrusting them shows expired records after every restart.
The compromise accepts 5 minutes at once, and more only from clocks that have kept their setting for 10 minutes.

## Cost

Medians in ms of 200 alternated upserts of one record with 384 dimensions, in three runs of `logvec up` on 2 cores of a busy machine:

| Plain | With `logvec:expires_at` | In a collection with a TTL |
|---|---|---|
| 2.8, 2.9, 3.3 | 2.9, 3.2, 2.6 | 4.2, 4.6, 4.8 |

In a CPU profile of one of three servers under `logvec bench agents --rate 0.1`, which uses neither feature, the checks for expiry and
conditional writes had 1 of 505 samples.

## What went wrong

- **The check in `Admit` alone was not enough.** In 2 of 100 simulated runs, an `add` was admitted beside a patch that set a past time, and applied between that and the delete, so it skipped a record that
  should have been absent. `Apply` now refuses such an append if the time is over 10 s past. A shorter limit would refuse every paced append, so for a time 2 to 10 s past a concurrent write can still find the record.
- A conditional write's own read can log the delete, and so cause its conflict. A reservation therefore delays an expiry that becomes due during it.
- **That delay had no bound.** Beside a paced bulk load, a delete by a range filter kept records visible for 3.8 s after their time. A reservation now delays no expiry while it waits for paced appends.
  After that, reads pass a due expiry for 0.5 s, and then wait for the reservation. Letting the expiry proceed instead would fail every round that takes over a second.
- An expiry that was due before the reservation still conflicted with its holder. After a round of over a second one is always due, so such a mutation never committed. The holder now logs it before it takes its offset.
