# A view that is not a prefix of the log

## Problem

A view knew only its offset. After a log lost acknowledged entries and assigned their offsets again, the view kept the lost records and omitted the new ones, with status 200.
The restart rule prevents that for a minority of the disks, but not if all are rolled back.

## Options

| Option | Result |
|---|---|
| Compare the cursor with the head | Misses a log that has grown back: four of the six cases that failed in `TestViewThatIsNotAPrefixOfTheLogIsDiscarded` |
| A chained checksum per collection | Exact, but changes the checkpoint format, and replicas that were upgraded at different times disagree |
| Raft term and index | A rollback of all replicas reuses both |
| **A hash of the last batch's Raft index and shard time** | Chosen. Both are stored already. It fits in the padding of a collection's state |

A partition usually reads no log, so it would miss what its coordinator has found. Each reply therefore names the replica instance, which never loses entries.
A partition that gets a snapshot from another instance makes one quorum read.

A view whose batch has left the log's history cannot be confirmed. Discarding each such view reloaded segments after every truncation, so it is discarded only if the instance has changed too.

## Compacted batches

At first the fingerprint of the last compacted batch was not stored, and an unknown one matches every view. After a rollback, a growth to the same offset, a flush and
a restart, a view returned the lost records (the case "equal length, restarted").

| Option | Result |
|---|---|
| Discard a view that a new instance cannot confirm | Every leader change after a restart reloads a large collection that is no longer written |
| A new checkpoint version | A 49a45f1 replica refuses the snapshot of an upgraded leader |
| **Store it in the upper half of the dimension's uvarint** | Chosen. 49a45f1 reads 32 bits of it. It costs 8 bytes of disk per collection, and no memory |

A collection has no stored fingerprint until its first flush after an upgrade or a restore. If all log disks are returned to a state before the upgrade, the query nodes must restart too.
