# At-most-once retries without clocks

## Problem

The gateway retries across failovers, so a shard must recognize a request that it has applied. It must also
forget: at 50,000 writes/s, results cannot be kept for long. And after a 504 the request must never be
ordered behind a later delete.

## Decisions

**A retry names its own bucket.** The obvious table expires a result some time after it was applied, and
refuses retries whose first attempt is too old. That is unsafe here. An idle leader's clock runs ahead of its
last entry, and the next leader starts from that entry, so a first-attempt time can lie in the shard's future.
The result would expire while its retries still look young. Filing the result under the first-attempt time
makes "expired" and "refused" the same test. It also makes a lookup one map access and expiry one deletion,
and an idle shard needs no entries that only advance its clock.

**The deadline is checked when the log index is assigned,** not on arrival and not in `Apply`. On arrival is
too early, because admission can delay a command. `Apply` sees only the entry's stamp, which says nothing new.

**Cancellation does not end an ambiguous request.** Returning 504 before the envelope's deadline would let the
caller's next command overtake it. Shorter deadlines per attempt would bound that wait, but they would also
cut off admission delays of several seconds.

**A rejection needs a barrier too.** A deposed leader would answer "no such collection" for a collection that
its successor has created. Rejections other than 429 and 503 are repeated after a ReadIndex.

**A leader remembers its permanent rejections.** A write to a deleted collection used to get 504 after 10 s if its first
connection broke and the leader stayed: the first attempt could still arrive, and a rejection leaves no trace in the log.
Logging the rejection would settle that, at the price of an entry and a new stored command. But an envelope names one term,
so only that leader can append the delayed attempt. It keeps its rejections in a second, unreplicated table of the same
type, which expires by the same buckets. The client accepts such a rejection unless a later term has an ambiguous attempt.
`TestRejectionOfARetryAlsoRefusesTheDelayedAttempt` gets its 404 within 2 s, and without the table the rejected write is applied.

## Table layout

800,000 results of 8 bytes, three alternating runs, GOMAXPROCS=2, on a shared machine:

| | Insert, ns | Bytes per result | Forced garbage collection, ms |
|---|---|---|---|
| One map of pointers to results | 969, 848, 766 | 90 | 92, 49, 47 |
| Per bucket, a pointer-free map into an append-only byte array | 448, 240, 227 | 64 | 1.1, 1.1, 0.6 |

The byte array is also the checkpoint format: a checkpoint writes each bucket's new suffix as one key.

## The tests can fail

Each of these was removed in turn, and the tests of `internal/lognode` failed each time: the table lookup, the
table's checkpoint, the lookup among commands in flight, the deadline check, the term check, the read barrier,
the barrier before a rejection, and the client's record of an ambiguous attempt. The term check at first
survived its removal; `TestCommandHeldAcrossTermsIsNeverApplied` was written for it.

## Failover time

`TestLeaderFailureIsAbsorbed` crashes or isolates the leader under writes, in virtual time. Over 450 runs the
slowest write of a run had a median of 0.68 s and a maximum of 2.075 s, which misses the 2 s target. The slow
runs matched split votes, after which both candidates wait for another election timeout. With the candidate of
the lower replica ID campaigning again after 150 ms, the maximum over 1,200 runs was 1.175 s.

One run with real processes under `logvec up`, before that change, with 12 HTTP clients that each add a record and
count through another query node: the slowest request took 0.74 s when a log node was killed, 0.87 s when one was
paused, and at most 0.06 s across SIGTERM, restart, add and drain. None of 20,561 writes failed and no count was stale.
