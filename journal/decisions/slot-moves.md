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

## The wait of writes

The install timeout was 250 ms, and doubled at each abort. The metric omitted aborted moves, so it hid the worst waits. These are the slowest writes in virtual time:

| Case | Before | Timeout of 50 ms, and a byte limit that aborts halve |
|---|---|---|
| The target stalls for 400 ms at each of four freezes | 439 ms | 58 ms |
| Links of 100 Mbit/s, 256 KB per slot | 49 ms | 47 ms |
| The same with 1.5 MB per slot | 135 ms | 5 ms, after a flush |

The first version doubled the timeout after 5 s of aborts, and gave 107 ms. That time included the stalled step 4 and its pause, so three aborts reached it. It now counts aborts.
A trial commit in the target before each freeze was not built: it cannot foresee a stall, and an abort is now cheap.
No timeout bounds steps 3 and 4. With 48 servers on 10 cores, 1% of the moves therefore still took 100 to 250 ms.

## Transactions across a move

Once the checked load had transactions, the growth test failed in 2 of 2 runs, with one and two answers 412. A commit reads the log since its token. The source keeps flushed batches
for that, but the target started at the compacted offset. The copy now has the recent ones. Of four later runs, one with 48 servers still had one 412, beside stalls of 2 s and a WAL of 16 MiB.
Its cause was not found, and the two runs with logging for it had none. A fifth run, of 48 servers on cores that were oversubscribed eightfold, lost the system shard's leader and did not finish growing.

After a rolling upgrade from `52382ff`, the first query of the partitioned collection took 2.3 s, before any shard was added. That was not investigated.

## Coverage of faults during moves

400 seeds must reach each fault during a move three times. Two kinds had a count of 7, and executions differ between runs, so by a Poisson estimate each misses that in 3% of the runs.

| Scenario, 400 seeds | Three rarest counts | Seeds that moved a collection |
|---|---|---|
| Drawn faults only | 7, 7, 9 | 244 |
| Each seed also repeats an assigned kind, beside the drawn ones | 9, 9, 13 | 221 |
| **The drawn faults wait until that has started** | 11, 14, 17; for other seeds 13, 15, 16 | 316 |

The second option failed because few moves take a step under faults, and a disk is damaged only in a fully replicated cluster. The third costs about a third more CPU time.

## Not built: removing an emptied Raft group

An emptied shard still owns blobs, until packs are rewritten, large segments are merged and backups expire: two days with the defaults, or never for an idle large collection.
Its ID would then have to stay unused, which exhausts the 4,096 IDs, or start again above every term, index, replica ID and fencing epoch that a commit record, a receipt or a stopped node remembers.
The group stays instead. The planner gives it no weight, and the next growth uses it.
With 96 emptied shards, three idle servers each used 5.6% to 6.4% of a core instead of 3.4% to 4.3%. A removal would also have to repair the chains of hints that lead through the shard,
and the recovery from an accepted loss, which asks every shard.
