# Slot moves

A cluster that was founded on three servers had 30 shards for good, and so at most 30 leaders. [resharding.md](../../docs/operations/resharding.md) describes the result.
The options below were compared by reading the code. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How a shard gets collections | Splitting a Raft group in `Apply`: tails are positions in the parent's log, and it cannot merge | An empty shard, and a two-phase commit per range of slots |
| Who coordinates | The system shard: its outage would leave slots frozen | The source's leader. The system shard's leader only sends orders, which expire after 3 s |
| The installed copy | Inactive collections in the registry, which every read, job and count would have to skip | One stored value that no request sees. Its tails stay in the entry that installed it |
| Tails | Flushing every slot first: two more steps, and the object store on the path of each move | Logged again in the target, with their fingerprints. Only a slot above 2 MiB is flushed |
| A waiting write | Held in admission: one more way to delay a write | `Moved`. The client polls with a small read, and sends the body once more |
| Requests to all shards | Reading the table before and after: three requests per shard, also in clusters that never move | A shard with a table refuses the plain request. The wrapped one returns the slots that it has reached |
| Usage | Repeating all reads until the table is constant, which starves while 30 sources move | Reading again only the shards whose slots overlap or leave a gap |
| The end of a grant | A message from the borrower's deletion job, which needs its own retries and fencing | The lender asks which blobs the borrower has. The answer is void if a move has started since |
| Shared packs | Copying the moved ranges at once | Each side counts the other's ranges as dead from the move on, so the existing rewrite rules meet `--purge-age` |
| A new Raft group | One voter in a named process: a crash before its creation leaves a dead ID, and every array by shard would need holes | All voters from the start. A later process creates its replica as unconfirmed, which the restart rule makes safe |
| A restore | Founding the added shards too: a second count in the flags, the identity and every header | Collections return to their founding shards offline. The copy of a foreign blob gets a new key |

## Found while writing it

- A write whose caller has left can be on its way to the source while the slot leaves, gets a later write and returns. The source's order table knows nothing of
  that later write. The assignment therefore counts as a write with every order key.
- A conditional append is validated in admission, and may then be paced for seconds. A slot therefore returns to a shard only after every such command has expired.
- A new shard's clock would start at 0, so the ages of moved rows would be cut off and their purge late. It starts at one year.
- A scan of the source no longer lists moved segments, so a disk cache would erase the open files of a large collection. The scan now names the lent blobs.
- The routing table's ranges follow the slots, but catalogs do not move. They got their own ranges.

## Found by the simulation

- Seed 252: a collection left a shard and returned while the shard still listed its earlier flush. Trimming that flush crashed every replica. Other code that assumes that an ID never returns was then reviewed.

## Found by an independent test

| Fault | Cause | Fix |
|---|---|---|
| After `accept-loss` across a move, a running query node wrote new collections into the wrong shard | Its table only took higher epochs, and a shard without a table accepted every ID | Each map replaces a node's table. Every shard checks the slot |
| A source that was rolled back deleted blobs of its intact target | It had forgotten the grants. My first repair ran later and only fixed ownership, so it would also have dropped the writes that the source had acknowledged meanwhile | A shard asks all others before it starts a history. A marker in the object store spares clusters that never moved a slot |
| A target that was rolled back lost its collections silently | `verify` only read what the shards had | A shard records the slots that it gets without a copy, and `accept-loss` names their collections from the catalogs |
| A collection with 200,000 idempotency keys stalled its writes | All keys were in the copy of the frozen slot | They are copied in pages before the freeze |
| A rollback of one cell stopped the whole cluster for good | All shards waited for one that had been added there after the copy | The controller adds an unregistered shard again. `accept-loss` recreates a registered one, because only the operator may decide that it is lost |
| A move after `accept-loss` deleted live collections | It copied a database deletion that the target had lost | The controller completes such deletions before it orders a move |
| No slot moved for 10 minutes after `accept-loss` | A rollback notice arrived after the new history | A notice names its history |

## Not built: removing an emptied Raft group

An emptied shard still owns blobs, until packs are rewritten, large segments are merged and backups expire: two days with the defaults, or never for an idle large collection.
Its ID would then have to stay unused, which exhausts the 4,096 IDs, or start again above every term, index, replica ID and fencing epoch that a commit record, a receipt or a stopped node remembers.
The group stays instead. The planner gives it no weight, and the next growth uses it.
