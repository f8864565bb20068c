# B38: a query node with a slow link stalled other nodes' writes

**Found by** an independent test of the fix of [A1](a1-abandoned-writes.md) (`slow_query_node_stalls_writes_of_healthy_node.py`).

**Symptom.** One query node had a round trip of 0.6 s to the log. Writes through another node to the same collection waited almost all the time.

**Cause.** Later commands wait behind a position until its gateway confirms it. With several writers, the slow node always held one. Each of its
writes also lost two positions, after 250 and 500 ms, before it got a timeout that it could meet.

**Some wait is necessary.** Let W come from the slow node, and X be a write of the same record through another. W may follow X only if W's client had not
closed when X began, and the leader learns that no sooner than the link's delay after X began. So before W is appended, no X that began within that delay
can have been appended. With continuous writes, either one X waits or W is never applied. Only the frequency of the waits is a choice.

**Fix.** The leader estimates a command's round trip from its envelope, and gives a slow one the long timeout at once. After a fast client has waited
over 250 ms, it defers the admission of slow clients' appends for seven times that wait, at most 4 s, and then admits them together. Their
confirmations overlap. A deferred command has no admission and no position, so it equals one that the network has delayed, and A1's invariant is unchanged.
No message and no entry changed.

| The script, 12 s on three shared cores | `4c73e20`, one run | This change, three runs |
|---|---|---|
| Healthy node: upserts; those over 0.3 s; longest | 59; 20; 1.1 s | 513 to 566; 4; 0.6 s |
| Healthy node: deletes by filter; median; longest | 14; 1.0 s; 2.7 s | 130 to 139; 0.02 s; 1.1 s |
| Slow node: upserts; median; longest | 71; 3.8 s; 4.2 s | 92; 3.7 s; 5.3 s |

**Tests.** `TestSlowClientBlocksItsKeyForAFractionOfTheTime` measured 17.9 of 20 s without the fix. `TestWriteAbandonedDuringItsDeferralIsNotApplied` and
`TestDeferralEndsWithoutFastWritesOrNearTheDeadline` cover the deferral's limits.

**Cost.** A slow node's write to a collection that others write waits up to about 4 s longer.

**What remains.** Other nodes' writes wait for one or two of the slow node's round trips per deferral. The script reports the bug from five such waits. The slow node's
deletes by filter and catalog changes are not deferred, because they need several commands and can hold a reservation or a lock.

**Rejected.** Letting commands pass an unconfirmed position starves the slow node. Ordering by record ID would remove most waits of upserts, but none of a delete by
filter, and an abandoned write could then follow a later write to its collection.

## Round trips below 250 ms

**Found by** an independent test of this fix (`round_trip_below_threshold_stalls_writes.py`), with a round trip of 0.2 s.

**Cause.** A fixed 250 ms defined both a slow client and a long wait.

**Fix.** Both are relative to the waiting command: four of its own round trips, within 25 to 250 ms. A deferral covers the commands whose round trip exceeds that, and also
half of the wait and of the blocker's round trip, or else 250 ms. So a scheduling delay on a healthy node cannot put its write into the long deferral of a much slower one.

| The script, on an overloaded machine | Before, one run | After, three runs |
|---|---|---|
| Healthy node: upserts; those over 0.1 s | 115; 43 | 399 to 541; 9 to 12 |
| Healthy node: median delete by filter | 0.36 s | 0.02 to 0.03 s |
| Slow node: upserts; median | 509; 0.42 s | 218 to 236; 1.5 to 1.6 s |

**Tests.** `TestClientBelowTheConfirmationTimeoutBlocksItsKeyForAFractionOfTheTime` measured 3.0 and 4.5 of 6 s without the fix. `TestClientsWithSimilarRoundTripsAreNotDeferred` bounds its scope.

**Cost.** The last row. Without a slow link, 128 writers of one collection made 2,230 to 2,980 upserts per second with a p99 of 98 to 126 ms, against 2,110 to 3,190 and 86 to 130 ms before
(three alternating runs on eight shared cores). On two cores the p99 was 139 to 183 ms, against 142 to 165.
Upserts of 6 MB beside small ones had a median of 244 to 307 ms, against 264 to 388.

The one or two waits per deferral remain, as shown above to be necessary.
