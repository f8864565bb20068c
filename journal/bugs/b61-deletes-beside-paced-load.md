# B61: deletes by filter failed beside a paced bulk load

**Found by** an independent test of histories (`deletes_by_filter_fail_beside_paced_load.py`).

**Symptom.** With the backlog near 90% and one deleting client on each of four query nodes, a third of the deletes got 429, and the others took 6 s.

**Cause.** A reservation waits up to 3 s for the paced appends. The appends that it delayed were admitted and paced before the next one, so each node's reservation cost another 3 s.

**Fix.** After such a wait, the waiting reservations run in series before any append, for at most as long as that wait, and at most 1 s. Without pacing, the order is unchanged.
Only `Admit` changed, and not its check of the head offset.

**Result.** Twelve runs had no error, with a median of about 3 s per delete; four runs without the fix each had 6 to 8. Of six more runs beside compilations on the same cores, three had one or two 429s.

**Test.** `TestWaitingReservationsShareOnePacingDelay` failed without the fix, and also without the bound on the series. [The later fix](#reservations-precede-paced-appends) removed both.

**Cost.** A paced collection's appends can wait 1 s longer for reservations.

**Tried.** Admitting appends while a reservation waits, with their pacing cut off at its start, halved the latency of the deletes. But the load then reached the backlog limit
more often, and five of eight runs refused an `add`. It was discarded.

**What remains.** The slowest `add` of a run still takes 7 to 9.6 s, against 6.8 s beside deletes by ID, so one can reach its deadline. Presumably it waits at the backlog limit and then for a reservation.
A delete that misses a series waits for the next one.

## Many deleting clients

With 32 clients on four nodes (`concurrent_deletes_fail_beside_paced_load.py`), the [shared lookup](concurrent-deletes-beside-bulk-load.md) left three of nine runs with 7 to 36 refused deletes.
Presumably a busy node exceeds its reservation of 0.5 s or misses the series, and then waits for another pacing delay.

**Tried.** Queued deletes joined the running group once its reservation was granted. Two of four paired runs failed with that change, and two without it, so it was discarded.
It also exposes more deletes to the deadline of a group's oldest member, which ends the whole group.

## With conflict keys

A delete whose filter implies an equality now [conflicts only with writes of its keys](../decisions/conditional-writes.md), and is paced for its own record instead of the load in flight.
So it reserves nothing. In two alternated pairs of runs on two cores, four clients completed 41 and 42 deletes at a median of 3 s before, and 264 and 268 at under 0.1 s after.
The slowest `add` fell from 7.2 and 9.1 s to 5.2 s. `TestConditionalDeleteDoesNotWaitForAPacedLoad` replaces the script. Other filters still reserve, which F16 now lists.

That test sends one conditional append to a shard, so it would pass although the query nodes reserved for such a delete. The script is therefore back, among those of fixed bugs.
It now also fails if the median delete takes over 1 s: `52382ff` had no error in one run, but a median of 3.0 s.

## Reservations precede paced appends

**Found by** CI, which failed twice in this script. The second time, one delete on each node got 429 after 7.7 to 8.5 s, and no `add` was slower than usual.

**Cause.** The history of keys has 16,384, so a delete conflicts if four batches are applied during its read, or one with metadata. It then reserves, and the reservation waited up to 3 s for the paced appends.
That wait delayed the other nodes' deletes, which then conflicted too, and each reservation that expired cost another 3 s. A delete with under 3 s left was refused at once.
CI's numbers fit a first read of about 7 s: the fold of the 230,000 unflushed records takes 0.35 s of CPU, and the script shared its cores with the upgrade tests. CI kept no logs, so that part is an inference.

**Wrong guess.** The first search for the cause repeated the script at a high load average, but over all cores. It fails only if its own cores are about seven times oversubscribed, or with metadata in the load.

**Fix.** A paced append asks again when its delay ends (`Admission.ExtendDelay`), and then waits for a reservation or an exclusive append like a new one. So a reservation is granted at once, and a condition on the head
can hold beside paced appends. The series of reservations and its three times are gone. Pacing also ends 7 s after an append's arrival, because 3 s after a long wait for room exceeded the deadline.
`Apply` is unchanged. `make test` now runs the upgrade tests before the scripts, not beside them.

**Result.** With a range instead of the equality, three runs of each binary at the same time completed 44 deletes at a median of 2.8 s before, and 273 to 275 at up to 0.1 s after. The slowest `add` took 8.3 to 9.7 s before, and 5.1 to 8.0 s after.
With eight clusters and 30 to 35 busy loops on five cores, the unchanged script failed in 1 of 16 runs before, and in none of 16 after.
With 60 loops, the first read takes most of the deadline, and both binaries fail.

**Tests.** `TestReservationsDoNotWaitForPacedAppends`, `TestPacedAppendsFollowAReservation`, `TestPacedAppendsFollowAnExclusiveAppend`, `TestAbandonedPacedAppendsLeaveAnotherAppendExclusive` and `TestPacingEndsWithTheLongestWait`
fail without the fix. `TestExtendedDelayEndsAtTheDeadline` covers the log node's part.

**Cost.** A paced append can wait for a reservation after its delay. CI takes two minutes longer.

**A regression,** found by an independent test of this fix, by a model. If a paced append's records expired during its delay, a reserved patch waited for it and its expiry, while it waited for the reservation. Two to eight patches per run got 429 or 503.
An exclusive append now disregards the times of paced ones, which follow it (`TestReservedAppendPrecedesAPacedAppendWhoseRecordsHaveExpired`). Three runs then had about 2,000 patches each, and none failed. One `add` of the load got 429.
The cycle remained for a holder whose own batch had an expired record: it waited until its reservation ended, and then conflicted.

## Expiry ignores paced appends

**Cause** of that cycle, and one of slow adds. For expiry, an append counted as in flight during its pacing delay. With a TTL shorter than that delay, each append waited for the delays of the earlier ones, and those added up.

**Fix.** An append counts only from the end of its delay, where it repeats the checks of expiry like a new one. That also removed the special case for exclusive appends. `Apply` is unchanged.

**Result.** With 16 loaders and a TTL of 1 s, the slowest `add` of one run fell from 9.6 to 6.1 s.

**Tests.** `TestReservedAppendWithAnExpiredRecordPrecedesAPacedAppend`, `TestPacedAppendFollowsTheExpiryOfAnAppendThatOvertookIt` and `TestPacedAppendsWithAShortLifetimeDoNotWaitForEachOther` fail without the fix.
Four earlier tests used pacing to keep an append in flight. They now spend the same delay after the last check (`MovePacingAfterProposal`), with the same assertions.
An independent test of the fix, by a model, noticed that those no longer covered appends without pacing. `TestAppendWaitsForAnUnpacedAppendWhoseRecordsHaveExpired` and `TestExpiredRecordDoesNotOvertakeAnUnpacedAppend` do.

**Cost.** A paced append can wait for one expiry after its delay.

## Room goes to the earliest waiter

**Wrong guess.** The fix above was meant to end the refused `add` too. But large batches still got 429, and as often with a TTL of an hour.

**Cause.** Appends at the backlog limit poll for room, and whichever polled first took it. So one could lose to later ones until its deadline.

**Fix.** An append leaves the room for the earlier waiters that fit now. It does not wait for one that is still too large, so small writes are not delayed.

**Test.** `TestRoomAtTheBacklogLimitGoesToTheEarliestWaiterThatFits` fails without the fix. `add_of_paced_load_gets_429.py` shows it on real processes.
Eight loaders of 5,000 records still get 429 at 5,000 records/s: their queue takes 8 s, which exceeds the documented wait for room.
