# Serving only at version 24 or later

## Problem

`8c53c575` serves at 25 cluster versions, and every feature had to be right at each of them. A search for the constants up to 24 finds
153 lines of code in 88 files, without comments, tests and the registrations of commands and keys. One row of the known issues
listed ten bugs that stayed unfixed until an upgrade was finalized, by default for 24 hours.

## Options

| Option | Verdict |
|---|---|
| Migrate the state when a node opens it | Unsound. One node cannot know which of its last entries are committed |
| Freeze a copy of `Apply` for old logs | The copy would be larger than the checks that it removes |
| Refuse data below 24 | Operators would need `8c53c575` forever, also for each old backup |
| Let the system shard's controller raise the shards, and answer clients with 503 meanwhile | Every leader task and every read would still have to be right at the old version, or be stopped one by one |
| **Start no leadership below 24** | Chosen. One condition covers requests, leader tasks, restores, new shards and rolled-back disks |

## Design

An elected leader has applied every earlier entry. Below the floor it creates no `leadership`, so routes have no stamp and clients
wait as in an election. It appends the raise itself, and starts the leadership when that entry is applied. A follower below the floor
refuses reads.

The raise cannot be undone, and it stops older replicas. So one new node that an operator starts beside `7af6b8b` must not win an
election and raise a shard. Three rules prevent that:

- A data shard waits for the system shard, and takes its version.
- The system shard's leader first asks the other replicas for a route. An answer without `BinaryVersion` makes it exit.
- A log node exits when its client finds an older leader of the system shard below the floor.

The last rule needs no new message. From version 24 a stamp's term contains the shard's version, so a term without one is from a
leader below the floor. Clients refuse such a route, which is why no sender needs a version check any more. A data shard with such a
leader is not fatal, because `8c53c575` leads each new shard at version 0 for about a second. A new leader of the system shard
cannot raise such a shard, so it gets no slots until its own leader is upgraded.

## What the finalization used to trigger

Nothing ran at the raise itself. Leader tasks noticed the version and then acted, so they now act when the leadership starts: the salt
of a history, the first application of the list of revocations, the reconciliation, the repair of TTL flags and the reset of future
deletion times. Two things needed a change.

- The copy of the membership state ran only at version 0, where no leader task runs any more. It now runs at version 24.
- A state that had never applied the list of revocations served keys, with a second mechanism for revocations before the finalization.
  It now refuses keys until the list is applied, like any state after a restart. `earlyrevocations.go` and `RepeatFinalization` are gone.

## Result

| | `8c53c575` | Now |
|---|--:|--:|
| Lines that name a version up to 24 | 153 | 31 |
| Files with such lines | 88 | 7 |
| Releases that CI builds | 4 | 2 |
| Runs of the upgrade tests in series | 4 | 1 |

22 of the 31 lines are in the three `replay.go` files. The change deletes about 1,670 lines of production code and adds 880, against an
estimate of 900 net. The "until finalized" row of the known issues is gone except for J17's stored indexes, and so are K38, M32, and
one trigger each of K32 and K64. K37, K40 and K47 remain, because they concern state that an earlier release has written.

The raise of a new cluster's shards now follows that of the system shard, in series. `logvec up` on an empty directory was ready after 2.25 to
2.57 s with the gate, and after 2.04 to 2.21 s at the commit before it, in five alternating runs on four cores of a busy host. Requests
pay nothing, because the check is at the start of a leadership.

## Tests

Each fixture has its whole WAL, from the founding on. `TestFixturesReplayToTheStatesOfTheRelease` applies it without Raft, and digests
the checkpoint keys after every entry. The same test wrote the expected digests in the source of `8c53c575`. With the current rules
forced for old entries, it failed for each of the three machines. It does not reach every single rule, so the unit tests that apply
commands at old versions stay.

Tests that used to start real nodes at an old version cannot do that any more. The rollback to disks of an earlier release and the restore
of its backup now use the fixtures, in `TestSuspensionOutlastsARestoreAndARollbackToAnEarlierRelease`.

The refused rolling upgrade was also run once from `52382ff` and `e462288`. The new nodes gave their message, and the earlier binary then
continued on the same directory. After the stopped upgrade, those two releases exit with their own message about an unknown checkpoint
key. Beside `49a45f1`, a new query node stopped earlier, at the cluster's identity, so that message now has the upgrade step too.

## What stayed, against the plan

- **The writers of old segment formats.** They are six conditions in `engine/segment/earlierformats.go`, which no job reaches. About ten
  tests of the readers need old segments with arbitrary rows: merges of mixed formats, damaged caches and the rewrite of text indexes.
  Fixtures cannot replace that, and buckets keep such segments for as long as a collection is not merged.
- **`lostversion.go`.** A rollback can still lose version 25, which a client has cached.
- **`convergence.go`.** A cluster can come directly from `e462288`.
