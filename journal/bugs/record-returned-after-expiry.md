# J1: a write of an expired ID was lost, and a read returned an expired record

`TestFaultSchedule` failed now and then: a query returned a record 112 ms after a write of a past expiry time was acknowledged. The first suspect, the correction of an early search, was wrong.
An independent check of clients' records, by a model, found the cause, and that it needs no fault. It also loses writes: 2 to 10 s after a record's time, an `add` or `upsert` of its ID got 2xx and
was absent afterwards, and an `update` that removed the time brought the record back (97 of 164,598 rounds).

## Cause

A request proposed the due expiry, and took its success as proof. `Apply` skips an expiry whose time is above that of its entry, and reports success. The leader read an entry's time before it took the queue's mutex,
so an expiry that was admitted in between was skipped. A backward correction of the shard's clock does the same. A barrier then ignored that its second reply was still due, and a checked append was refused only from 10 s after the time.

## Fix

| Where | Rule |
|---|---|
| Admission of an append | It waits until neither the collection nor an append in flight has an expiry that was due at its arrival. The leader logs that expiry itself. No claim of the sender counts |
| Barrier | It repeats until its reply has no expiry that was due at its first reply |
| Log | An entry's time is read under the mutex. This only saves repetitions |

Both rules compare with a fixed time. With the current one, a request would never finish while a commit takes longer than the interval between two expiries.

`Apply` is unchanged, so the fix needs no cluster version, and holds once a shard's leader and the query node are upgraded. A new query node also repeats its checks against a leader of `7af6b8b`.

## Rejected

- Moving the clock read alone passes the scripts, and leaves the correction of the clock and [J2](j2-add-beside-expired-write.md).
- An append that carries the time of its check, for `Apply` to validate, would have no effect in the 24 hours before finalization. The leader knows every batch that can precede an append, so it can decide alone.
- Refusing the append, so that its sender logs the expiry and repeats it, starves an upload that takes over a second.

## Cost and tests

A write that meets a due expiry waits for one commit and up to 5 ms, instead of three more round trips. A shard's first write with an expiry time waits until the leader has read the clocks.
A barrier's request has one more byte, which earlier releases ignore.

`gateway` `TestRequestFindsNoExpiredRecordAfterASkippedExpiry`; `shard` `TestRequestsCompleteIfEachExpiryOutlastsTheInterval`. The simulation, `historycheck` and `logvec check` now write expired IDs again. On the earlier code, the simulation failed in 2 of 20 seeds, and `historycheck` had 23 violations in 40 s. The scripts had 0 wrong writes in 130,354 rounds, and 0 wrong reads in 105,445.
