# B4: a snapshot to a slow follower stopped all writes

**Found by** an independent test of the replicated log, with `snapshot_to_slow_follower_stops_writes.py`.

**Symptom.** One follower received snapshots at 0.3 MB/s. Both healthy nodes reached 88% of their WAL budget, and every collection got 429.

**Cause.** A snapshot pinned the sender's WAL from its first entry until its last chunk, without any limit. A backup and the receiver had the same pin.

**Fix.** The pin of a snapshot or backup advances with the entry that it reads, so a transfer that is faster than the writes retains little. Any pin is canceled
when it holds 75% of the budget and the replicas need less; a receiver's own entries do not count. A read of a deleted file is an explicit error, and a canceled snapshot is never installed.

**Tests.** `multiraft` `TestSlowSnapshotDoesNotRetainTheWALOfItsSender` and `TestSlowCheckpointReaderFailsInsteadOfRetainingTheWAL` failed before the fix.

**Cost.** A follower that is much slower than the writes does not catch up until they slow down. Before, it did so at the price of refused writes.
