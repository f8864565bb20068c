# Rollbacks during an object-store outage

The witnesses were replaced by [a poll at every restart](restart-rule.md). This entry records why they were built, and how.

## Problem

A restart trusted the marker alone, and the marker lags for the whole of an outage. A and B acknowledge writes while C is absent.
A's disk is rolled back, B is down, the store returns, and A and C elect a leader without those writes.
`TestRollbackDuringStoreOutageLosesNoWrite` was written first. On the old code all its 20 cases failed: 3 and 5 replicas, leader and follower, five orders of events.

A rollback to the start of the outage equals a crash at that instant, so nothing on A's own disk can help. A must stop counting
unless something that its restart has to consult knows its recent state.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Stop while the marker is late | An outage alone stops writes |
| With a late marker, all peers must witness | An outage and one failed node stop writes, in any order |
| A restart always needs all peers | A power loss after which one node stays down stops the shard |
| One bit, "ask all peers", in the marker or on the peers | While C is down, a restart of A waits for C |
| No periodic record: name the witnesses once, and talk only to them | Two followers can commit an entry that their leader has not synced, so the named witness may lack it |
| **Records that name their witnesses** | Chosen. `internal/multiraft/witness.go` has the rule, and `docs/guide/guarantees.md` its cost |

The remaining cost follows from the requirements. If A and B may continue with C down and no store, then A and C alone cannot
tell "A crashed" from "the store failed, A and B continued, A was rolled back". They must wait for B. A timeout would make safety depend on a clock.

## Details that the argument forced

- **Raft positions, not the WAL sequence.** Replicas are confirmed per group, so that a group without a quorum does not hold up the
  others. Those then advance the WAL sequence, and a second restart would count its way past the witness. An unconfirmed replica's term and log do not move.
- **An idle node reads its marker.** Otherwise an outage and a much later node failure are simultaneous from its point of view. This costs two GETs
  per second.
- **A file of its own on the peers.** A WAL record would raise the peer's sequence, so that nodes keep each other busy. A checkpoint can take 1.7 s.
- **Without a live quorum the marker names nobody.** The node acknowledges nothing then, and its restart should not wait for a particular peer.
- **A restart uses the newest configuration among the replies.** Its own may name only nodes that are gone.

In normal operation an acknowledgement costs one comparison, and a clock read four times a second. Everything else is per group and per marker.

## Two more holes, in a restart without the store

Both were found while writing the argument, and both tests failed on the old code.

| Old rule | Hole | Test |
|---|---|---|
| The leader confirms | A paused leader still says that it leads. It confirmed a rolled-back node, and committed with it over its successor's writes | `TestDeposedLeaderDoesNotConfirmARolledBackNode` |
| All other replicas confirm | After a power loss they have forgotten up to a checkpoint interval, 5 s | `TestUndetectedRollbackDoesNotElectAShorterLog` |

One rule replaces both: enough voters to intersect every quorum must answer, and the replica votes only for a log as current as all of theirs.

## Simulation

The fault "rollback during a store outage" takes a disk image, makes the store unreachable and stops a minority, in a random order.
Then every log node crashes, and the rolled-back one returns first, with the minority and the store.

| Code | Seeds | Failures |
|---|---|---|
| Old | 1 to 300, stopped after 130 s | 15, all with that fault: offsets that went back, and reads that differ from the model |
| New, but a restart ignores the named witnesses | 1 to 400, stopped after 200 s | 15, likewise |
| New, first version | 1 to 2,000 | None |
| The same, with only crashes, partitions, store failures and destroyed nodes | 1 to 300 | 6: finding 1 |
| After that fix | 1 to 2,000 | 1: finding 2 |
| Final (`e27a544`) | 1 to 2,000 | None, in 919,272 checked operations and 244 such rollbacks |

The second row is not in `make test-mutations`. Some of its seeds keep sending appends, probably between logs that have diverged, and would run until
the 10-minute timeout. `TestRollbackDuringStoreOutageLosesNoWrite` fails on that mutation.

1. **Restarts waited for a destroyed node.** Partly that was needless: a start presumed every peer live for 0.6 s, and a node without a quorum named all
   its peers. Both are fixed. The rest is the stated cost, so the simulation now takes the operator's step and starts the witness with an empty disk.
   That relaxes its check of convergence without an operator. It was needed in 4 of 400 seeds with only those faults, and in 1 of the final 2,000.
2. **The simulated kill corrupted the witness file.** It modelled an unsynced rename as an overwrite without truncation, which no earlier file had met.
   `TestKillKeepsAnUnsyncedRenameAtomic` failed on the old model. The check that reported it, that no undamaged disk is discarded, is unchanged.

## Delayed uploads

A marker upload that took effect after a later one hid a rollback (`TestDelayedMarkerUploadDoesNotHideARollback`, which failed first).

| Option | Why not, or why |
|---|---|
| A new key after each ambiguous upload | The S3 client retries by itself, so an upload that succeeds can have an attempt in flight. So can a crashed process |
| A new key for every upload | A DELETE per PUT, a LIST of every endpoint at each start, and an order of keys that a rolled-back disk cannot supply |
| **PUT with `If-Match`** | Chosen. The same key and requests, plus one GET after a conflict. A revision keeps a content-based ETag from returning, and older markers have revision 0 |

[Amazon S3 documents](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-writes.html) both headers, but was not run.
The contract test passes on SeaweedFS, with eight concurrent writers of which one wins. The stand-in's ETags are random, which saves hashing
every blob. The simulation no longer skips rollbacks while the store fails requests or has late ones in flight.

## Two rollbacks of five replicas

The hole was wider than first recorded. A start also accepted any three replies in place of its named witnesses, and one of them could be the
other rolled-back node. All ten double rollbacks that were added to `TestRollbackDuringStoreOutageLosesNoWrite` failed on that.

A start hears two peers, of which one may be rolled back. So either a notice reaches all four, or a start hears three. The second would stop a
shard after every power loss from which only three nodes return, so the first was chosen.

Requiring all four replies also for a start without the marker failed `TestRestartWorksWithoutTheObjectStore`. Three replies are enough if those
replicas are confirmed, because one of them then has every committed entry. Their witness files may still be rolled back, so the vote floor
travels in the record and is never lifted. The rest of that test cannot hold under this rule, and was changed: a node that restarts
while the store and a peer are down cannot notify that peer, so the test now requires that it does not count until the peer returns.

## Limits

- A node that was rolled back without losing an acknowledgement can repeat record versions that only a silent peer holds. It skips all that it can see.
