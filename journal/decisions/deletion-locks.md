# Deletions that got 504

## Problem

A write that got 504 is never ordered after a write that began later. Deletions broke that rule. The catalog's entry, or for
a tenant the system shard's, was the commit point, and the data shards learned of it through an intent without a deadline.
If a data shard was unreachable the request got 504, a later write could be acknowledged, and the resumed intent destroyed it.

The history checker could not see this. It recorded all attempts of a deletion as one operation, and never deleted a
database or a tenant.

## Options

None but the last was built.

| Option | Why not, or why |
|---|---|
| Give the intent a deadline, and roll the catalog back after it | A database has no single commit point: one shard deletes in time and another does not |
| Commit in the collection's data shard | The catalog needs a state "perhaps deleted" that create, rename, list, count and the quota must resolve in another shard. Databases and tenants still need two phases |
| Check the catalog on every write | A second quorum round per write |
| Lock in the data shards, then commit where the name is | Chosen. One protocol for all three targets. Intents and their readers stay as they were, and a write only tests whether a map is empty |

## Decisions

**The coordinator stores nothing per deletion.** Textbook two-phase commit logs a prepare record, and a timer aborts it.
Here a lock carries the tenant's deletion epoch, an abort increments the epoch, and a commit needs the current one. That
saves a Raft entry, and a delayed lock, unlock or abort is harmless because each names its epoch. An abort also ends the
tenant's other running deletions, whose gateways try again.

**The participant resolves its own locks.** A lock that arrives after its deletion has ended is unknown to the coordinator, but
is found by the leader that holds it. The timeout of 1 s keeps a gateway's crash within the 2 s availability target, and
doubles with each attempt so that a slow cluster still deletes.

**Only admission checks the lock.** A write that was admitted before the lock began before the commit, so any order is
valid. Checking in `Apply` would fail such writes for no gain. A delete by filter that matches nothing appends nothing, so
its ordering no-op checks the lock too.

**Reads ignore locks.** A read after a 504 never settled an outcome, and so reads of a locked target continue while the
coordinator is down.

## Other operations

A create, rename, metadata change, key or quota operation is one command under the request's deadline, in the log that also
orders every conflicting command, so it already obeyed the rule. A creation's intent is invisible, because nobody has the ID
before the data shard does. The exception was the deletion of a tenant, which conflicts with commands in its catalog: it
locks that too.

Checking tenants exposed two wrong answers to the admin key.

- A node answered 404 as soon as its cache lost the tenant, while a node with an older cache still served its records. A
  lookup now waits until the data is deleted. The simulation shows this on the old code without any 504.
- A node that could not reach the system shard sent a re-created tenant's old incarnation to the catalog, and answered 404.
  It now answers 503. This came from reading the code: 600 seeds did not find it.

## The checks can fail

The checker now records each attempt of a deletion under the rule for record writes, and sends a burst of writes right after a 504.

| Check | Before the locks | With them |
|---|---|---|
| `TestInterruptedDeletionNeverFollowsALaterWrite` | 19 cases fail: 2 of collections, 8 of databases, 9 of tenants | Passes |
| `TestDeletionsDuringPartialOutages`, real processes | 3, 9 and 6 violations with seeds 1 to 3 | None with seeds 1 to 5: 118,000 operations, 12 deletions with 504 |
| `TestFaultSchedule`; seeds 2 to 5 with `-chaos.hold 3s` | Not run | None with seeds 1 to 5: 312,000 operations, 656 successful deletions |
| `TestSimulation` | 25 of 400 seeds fail, 4 of them around a deletion with 504 | None of the same 400 fails, nor of 1,000 others with 22 deletions with 504 |

Random faults rarely begin inside a deletion and outlast its deadline: the first 600 seeds had no deletion with 504 at all.
The fault "interrupted deletion" waits for one. Even so the simulation detects missing locks in only 3 of 935 seeds, so the
unit tests in `catalog/deletion_test.go` are the stronger check. They fail without each of: either coordinator's epoch check,
the check of the locked ID, the catalog's lock, the no-op's lock, the stored locks, the stored epoch, and the epoch of an
unlock. Three mutations that unlock before a committed deletion is executed survived at first;
`TestExpiredLockStaysUntilItsCommittedDeletionIsExecuted` was written for them.

## Cost

A deletion has one more read and one more Raft round. Medians of 200 sequential requests to `logvec up`, alternating, on 12
shared cores at a load average near 90:

| Deletion of | Before, ms | After, ms |
|---|---|---|
| A collection | 4.4, 3.9, 5.5 | 6.0, 6.5, 6.6 |
| An empty database | 4.3, 6.7, 7.5 | 6.9, 10.7, 10.9 |

A database is one lock per shard whatever its size. With a million collections, in one run, a concurrent write waited at most
45 ms and got 404 after 56 ms. The response took 8.7 s, because it waits for the catalog to purge the entries, as before.

The other price is availability: while the coordinator is down between lock and commit, the target takes no writes. And a
database or tenant can no longer be deleted while any data shard is down; that request gets 503, where it used to get 504.
