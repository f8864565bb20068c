# Where compaction runs

## Problem

Every compactor polled every shard, four times a second: 13,000 polls per second for 18 compactors and 180 shards (computed).
A flush read its log over the network, which was 7 of the 51 KB that one write and one query sent.

## Who asks which shard

| Option | Verdict |
|---|---|
| The shard pushes jobs to compactors | Compactors would need a server, and the shard their load and liveness |
| The leader's machine runs everything | A bulk load's flushes and merges would share the links and cores that already carry its replication |
| The pool runs every `drain` and `large_merge` | It would poll every shard, and medium collections would lose their cached uploads |
| **A scope in each poll, derived from the placement map** | Chosen. The pool asks only shards for which the map lists a large collection |

A scope is a hint. Claims and fencing still decide what runs, so overlapping or stale scopes cost only bytes. For the same reason a second compactor
takes overdue work, and one that the map does not list asks every shard. The first takeover delay was a fixed 15 s. In a fault test with a lease of 1 s a
collection then reached its backlog limit, so it is now two leases.

## Waves

A flush used to start when the oldest tail reached the flush age, and took every tail of half that age. The ten shards of a machine get their first writes
together, so they would all have flushed together. Each shard now has four slots per flush age, offset by the golden ratio, and takes the tails that
cannot wait for the next slot. By arithmetic that also raises the mean age of a flushed tail from 3/4 to 7/8 of the flush age.

`--merge-rate` used to run one job at full speed and then sleep, and a fixed rate can be below what the load needs. Merges are now paced per segment, and a
server derives the rate from its flushes. **Neither change has been timed by itself.**

## Inputs larger than the disk cache

A merge mapped all of its inputs, so it failed forever once they exceeded the cache, and deleted rows were never purged. Splitting by bytes keeps default
settings clear of that. It is not enough alone: the shard does not know the caches' sizes, the split's own merge reads the oversized segment, and a
flush of scattered updates filled the cache too. So a build that finds the cache full is repeated with streamed reads.

## Space for a tenant at its quota

Deleted rows count until a merge, which could be 18 hours away. Estimating live bytes from row counts is wrong for rows of unequal size. Merging every
partition sooner, in proportion to its deletes, would rewrite 10 to 20 MB/s per large collection of the main workload (computed). Only a tenant at its
quota needs the space, so its measurement asks for the merges.
