# B61: deletes by filter failed beside a paced bulk load

**Found by** an independent test of histories (`deletes_by_filter_fail_beside_paced_load.py`).

**Symptom.** With the backlog near 90% and one deleting client on each of four query nodes, a third of the deletes got 429, and the others took 6 s.

**Cause.** A reservation waits up to 3 s for the paced appends. The appends that it delayed were admitted and paced before the next one, so each node's reservation cost another 3 s.

**Fix.** After such a wait, the waiting reservations run in series before any append, for at most as long as that wait, and at most 1 s. Without pacing, the order is unchanged.
Only `Admit` changed, and not its check of the head offset.

**Result.** Twelve runs had no error, with a median of about 3 s per delete; four runs without the fix each had 6 to 8. Of six more runs beside compilations on the same cores, three had one or two 429s.

**Test.** `TestWaitingReservationsShareOnePacingDelay` fails without the fix, and also without the bound on the series.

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
