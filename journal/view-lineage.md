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

## Limit

The fingerprint of a fully compacted collection is not stored. A view passes wrongly if the log is rolled back, grows to exactly the same offset, is flushed and is restarted again, all without a barrier of that view.
