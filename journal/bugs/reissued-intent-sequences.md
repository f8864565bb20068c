# A rolled-back catalog reissued intent sequences

**Symptom.** After `accept-loss` with one of two cells rolled back, creations and undeletes returned 200, and their collections were lost. An undelete also purged its source.

**Cause.** A data shard refuses a creation at or below the highest sequence that it has seen finished, and the client takes that refusal as a later deletion.
By reading, a query node could also finish a new intent that had the sequence of a lost one.

**Fix.** Each restart of a majority raises the next sequence to its term times 2^16, and the catalog admits nothing before that. A skip per history would miss the rollbacks that no record reveals.
That jump exceeds the 2^32 sequences that a restore skipped, so a restore now continues at the highest sequence that a data shard of the backup has seen finished.

**Other counters**, checked by reading:

| Counter | Who remembers it | Protection |
|---|---|---|
| Raft terms | Receipts, commit records | The clock, at each restart of a majority |
| Tenant versions and incarnations | Catalogs, caches | The restart term |
| Positions of the segment feed | Query nodes | The restart term |
| Fencing epochs | Object keys, compactors | The history |
| Backup and hold IDs | The store, data shards | The history |
| Slot epochs, move sequences | Other shards, clients | The history, and the repair in `reshard` |
| Offsets, manifest versions | Query nodes | Fingerprints and instance IDs |
| Cursors of change feeds | Users | Random feed IDs; a history ends all feeds |
| Placement map version | All nodes | Heartbeats raise it |
| Deletion epochs | Locks in data shards | The lock's resolver aborts up to its epoch |

**Open.** The history does not protect a rollback that nobody has accepted. A cluster that is restored from a backup whose source had its clock ahead skips no sequence until its own clock passes that time.
By reading, a database restore that a rollback has made unfinished again cannot finish if the lost history has deleted one of its forks permanently.

## A false loss in the recycle bin

`verify` reported a lost bin entry without any rollback. The recorded history has its creation concurrent with the deletion of its database. A data shard refuses
a creation in a hidden database, so the bin had a collection that never had a record. After any accepted loss, its undelete would have been unusable.
An intent that hides a collection or a database now executes the unfinished creations first, which costs one read of the catalog.
Storing them in the intent would save that read, but a database can have thousands.
