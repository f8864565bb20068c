# Expiry as a logged delete

## Problem

A record must be absent from 2 s after its time, never before it, and never return. Every partition, compactor and fork must agree on whether an `add` found it.

## Options

Only the second was built, so the comparison is by design and not by measurement.

| | A predicate on a replicated clock | **A delete in the collection's log** |
|---|---|---|
| Log entries | One per second and shard | One per second and collection that is in use and has expired records |
| Needs a time | Each Raft entry, batch, barrier, pushed batch, partition call and merge | One command |
| Reads and folds | Test a sorted column per part | Unchanged |
| Merges | May drop only what had expired before the next batch, with tombstones | Unchanged |
| Conditional writes, and a later change feed | Need a rule of their own | See a delete |
| Never returns | If the clock never decreases, also across a slot move | Always, so a clock that was wrong can be set back |

The delete is a logged filter, `#expires_at <= t`, on a hidden copy of the client's key. Merges inherit and remove that copy like any key, segments index it like any number, and no release
let a client write a key with `#`. The shard reads no record: a batch's header and a manifest entry carry their earliest time. Both new fields of a collection fit in its padding.

Without a request, the delete follows after a 32nd of the purge age. A longer delay would save entries, but the purge counts from the delete. A collection whose records expire
continuously therefore gets up to 32 small flushes a day.

### The next time

The shard knows only first times, so after one expiry another was due in each second of use until a merge, up to 18 hours later. Those entries removed nothing, and made reads depend on commits.

| Option | Result |
|---|---|
| Store the last time too, or a few ranges of times | Not built. It needs a stored field, and one record that expires in a year defeats it unless the ranges are exact |
| **A view that has folded an expiry reports its earliest remaining time** | Chosen. One ordered get in the background and one entry, and no stored field |

`Apply` accepts the report only at the head that the view had, and admission only with that head's fingerprint, so neither a later write nor a rollback can hide a record. The command needs `StateValidation`.
A partitioned collection, one that is only written, and one whose head always moves before the report arrives keep an entry per second of use. [Its fold is cheap](../bugs/q1-expiry-scans-all-metadata.md).

Tests: `view` `TestReadsLogOnlyExpiriesThatRemoveARecord`; `shard` `TestPostponementNeedsTheVersionAndTheCurrentHead`.

## The clock

The replicated state is the offset between Unix time and shard time, which never runs ahead of real time. With the readings of a majority, the highest time that a majority has reached bounds the true time
from below, and the lowest that a majority has not passed from above. Expiry uses the lower bound. **A TTL must use the upper one**: after a day's outage, a TTL of an hour from the lagging clock would end when that catches up.
For the same reason a node ignores a brief backward step too.

### After a restart

Shard time stops without a leader, so to a restarted process an outage and a step look alike.

| Option | Result |
|---|---|
| Accept 5 minutes at once, more after 10 minutes, and anything for an unset clock | The first design. It lost records in each of those cases, and was 10 minutes late after a long outage. The simulation hid that: it began its steps after the first reading, and none was under an hour |
| Accept only settings that have lasted for 10 minutes | Safe, but late after every restart, and a new cluster expires nothing for 10 minutes |
| Store the setting with the boot ID and `CLOCK_BOOTTIME` | Exact for a restarted process, even if every wall clock has stepped. Useless after a reboot or a restore |
| Bound the time by the `Date` header of the object store | Covers those, unless the store is down or shares the error |
| **The last two, and no new clock may pass a voter that has kept its setting** | Chosen |

`Date` has whole seconds, which would use half of the 2 s. A node polls every 25 ms until the second changes, at most 1.2 s, and only once a shard asks for its clock. A store on the same machine
has no clock of its own, so it confirms nothing after a reboot. On an empty disk it must, or the first example with `logvec up` would expire nothing.

The first reading after a reboot used to return after one request, and so lagged by up to 1 s. With the rounding to seconds and the drift margin, a record could stay for 2.1 s.
One seed of the simulation saw 2.05 s, when a majority had rebooted just before the end of a second. That reading now waits for the store's next second
if it would lag by over 0.5 s. In half of such starts, the first request that needs the clock waits up to 0.5 s.

A slow clock also loses data, through a TTL that starts early. Without evidence there is no upper bound on the time, so such a write is refused.

### What no design can distinguish

Claim: no algorithm both (1) removes a record within a finite delay D of its time whenever all clocks are right, and (2) never removes one early if all wall clocks, the store's included, are fast when all machines boot.

Take a record that expires at e, and stop all machines at s < e. In run A they boot at e with right clocks, and a read starts at e + D. By (1) it lacks the record, say at e + D + r.
In run B they boot at a time b with s < b < e − D − r, which exists for a distant enough e, and every wall clock is fast by e − b. The disks are equal in both runs. The boot clocks start at 0 in both.
Every wall clock shows e + u at uptime u in both. Give both the same random numbers, message delays and requests. By induction on the steps, every process has the same state at each uptime, so in B the read lacks the record
at b + D + r < e. That violates (2), with a step that lasted only D + r. A new or restored cluster is the same case, with the record in a request or a backup.

So for these boots a design can only choose D, and is then safe against shorter steps. The contract's D is 2 s, which applies if an independent store agrees; otherwise D is 10 minutes.
A voter that kept running but is cut off changes nothing, because the others cannot tell it from a stopped one. A lasting step of a running majority is the same argument: in run A the clocks were slow from the start and the step corrects them.

### A reboot without an independent store

A tester found that `logvec up` returned expired records for 10 minutes after each reboot, and that each restart of the process began those again. The state file now has the uptime at which the setting began.

The claim above covers the rest only if no clock confirms the time, and most machines have one more: an NTP server. Linux marks its clock as unsynchronized at the boot and at each step, and an NTP client
clears that mark and bounds the error. A node uses this bound only while the store gives none, so a wrong NTP server cannot outweigh a correct store. It can now expire records early after a boot without a usable store,
as a wrong store could before. The tests simulate the kernel's status; the build machine has no NTP client, so its real one was only seen as unsynchronized.

With one machine, no NTP and a local store, the claim applies as it stands, and D stays 10 minutes. The tester's script has that setup on this machine, and still fails.
Storing the last trusted time was rejected: it bounds the time from below only up to the stop, and the shard's own clock already continues from there.

## The TTL key of an earlier release

The data shard's flag `HasTTL` is set before the catalog stores the new metadata. Between the two, or for good if the update failed, a plain `logvec:ttl_seconds` of an earlier release was active,
because it had the same encoding as a real one. Now active metadata starts with a space, which no release stored. One command stores and activates it, and the flag only says that a lookup is needed.
That removed the second encoding of the key and six fields. Deactivating the old key first would have needed a third command and a compare-and-set.

## Cost

Medians in ms of 200 alternated upserts of one record with 384 dimensions, in three runs of `logvec up` on 2 cores of a busy machine:

| Plain | With `logvec:expires_at` | In a collection with a TTL |
|---|---|---|
| 2.8, 2.9, 3.3 | 2.9, 3.2, 2.6 | 4.2, 4.6, 4.8 |

In a CPU profile of one of three servers under `logvec bench agents --rate 0.1`, which uses neither feature, the checks for expiry and
conditional writes had 1 of 505 samples.

## What went wrong

- **The check in `Admit` alone was not enough.** In 2 of 100 simulated runs, an `add` was admitted beside a patch that set a past time, and applied between that and the delete, so it skipped a record that
  should have been absent. `Apply` now refuses such an append if the time is over 10 s past. A shorter limit would refuse every paced append, so for a time 2 to 10 s past a concurrent write still found the record, until [admission considered the appends in flight](../bugs/j2-add-beside-expired-write.md).
- A conditional write's own read can log the delete, and so cause its conflict. A reservation therefore delays an expiry that becomes due during it.
- **That delay had no bound.** Beside a paced bulk load, a delete by a range filter kept records visible for 3.8 s after their time. A reservation now delays no expiry while it waits for paced appends.
  After that, reads pass a due expiry for 0.5 s, and then wait for the reservation. Letting the expiry proceed instead would fail every round that takes over a second.
- An expiry that was due before the reservation still conflicted with its holder. After a round of over a second one is always due, so such a mutation never committed. The holder now logs it before it takes its offset.

## Three ways to lose or keep data silently

Real runs of `8c53c575` showed that an upsert gave a permanent record the TTL's time, that a change of a collection's description removed its TTL, and that `expires_at` accepted 0, 3600 and milliseconds.

**Permanent records.** `null` left nothing in the record, so nothing distinguished it from a record that predates the TTL. Now it stores `false`.

| Option | Result |
|---|---|
| The gateway reads the records before each upsert | Not built. It makes every upsert in a collection with a TTL a conditional write |
| A second hidden key that the expiry's filter excludes | Not built. The visible key would show a time that has no effect, and filters would match it |
| The operand marks a default time, and the fold ignores that over `false` | Chosen. It costs 21 bytes per logged upsert with a TTL |

The mark is a key with a null value, which every release's merge drops. So gateways send it at any cluster version, and only storing `false` waits for `ScaleOut`. A gateway with a stale version therefore cannot overwrite a permanent record.
Operands are also combined before their row is read, so the rule must be associative: a default after an explicit value becomes explicit. `TestEveryGroupingOfMergesKeepsARecordPermanent` checks all 3,125 sequences of five writes in each grouping.
A filter on a row with large metadata read only its patches, and now also asks the segment whether the row is permanent. A repeated check of a write started from the batch that already had its default times, and could have turned one that had passed into a delete.

Imports and copies sent `null` to omit the TTL, which would now add a key to their records. They send the literal key with `null` instead.

**The TTL.** The gateway reads the stored metadata, adds its TTL, and proposes the result with a checksum of what it read. `Apply` cannot merge it, because large metadata is only on the disk.
The first version also merged before the finalization, when `Apply` ignores the checksum. It wrote a removed TTL back in 3 to 8 of 100 races, and later upserts expired.
Until the finalization the metadata is now replaced, as on the nodes of `8c53c575` beside it. A refusal would have failed requests that those nodes accept.

**Plausible times.** The bounds are constants, because a query node's clock must have no effect. Virtual clocks start in 2000, below the lower bound, so the test clusters first advance to 2002.
An export writes a stored time from 1e11 as a literal key, so it can still be imported.

## An idle collection repeated its expiry

After an expiry, only a read or a merge finds the next expiry time. The leader repeats the entry after a 32nd of the purge age, 45 minutes, and each repetition postponed the merge that waits for an idle hour. That gave 24 entries and flushes until the purge.

Now the flush of an expiry that no request has caused requests the merge. That flag is scheduling state, so no command changes. Keeping `LastFlushTime` over such a flush would have changed `Apply`, and would not help a small change, which waits for its purge.
With `--purge-age=240s`, one expired record gave 8 entries in 70 s before, and 1 in each of three runs now. The test is `TestIdleCollectionLogsOneExpiryPerExpiryTime`.

The price is one rewrite of a small collection per idle expiry, at most 32 per purge age. A large collection still repeats the entry until a read or its purge, because a rewrite would cost far more.
The compactor could end that too: after a flush of only expiries, it could load the collection and postpone the next one, as a query node does. That is not built, because its loads of large partitions would need a memory budget.

## A standby repeated the expiry

Three of 1,000 simulated clusters never became idle. Each had a partitioned collection with an expired record, and 16 KiB of query memory. A partition normally follows the log with hints, which log no expiry.
An evicted one starts with a quorum read, which did, and a standby loaded it every 2 s. The standby of an unpartitioned large collection had the same effect without any eviction, because only a query's barrier postponed the next expiry.

| View | Change | Expiries in five refreshes |
|---|---|---|
| A partition | Its reads log no expiry. It answers only at the offset of its coordinator's barrier, which has logged the due one | 5 before, 0 now |
| A root view | A standby's barrier postpones the next expiry too | 5 before, 1 now |

Skipping the expiry in every background read was rejected. Queries share the barriers of a root view and read all that it has folded, so they could have returned an expired record.

Tests: `view` `TestLoadsOfEvictedPartitionsLogNoExpiry`, `TestStandbyOfARootViewLogsOneExpiryPerExpiryTime`.
