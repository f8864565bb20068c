# A restarted node reported a rollback that had not happened

## Problem

One run of the simulation ended with an object that no manifest referenced. Failed fsyncs had restarted three of four log nodes,
and the disk of the fourth was rolled back. One node reported the rollback of a majority for 0.5 s, and its notice suspended
all deletions for 10 minutes. A hundred repetitions of that seed passed.

The report was wrong, because only one disk had lost data. It cost no write and gave no wrong answer. It delayed the purge, and
its message told the operator to restore a backup or accept a loss.

## Cause

The log showed a report for a shard whose third member had been down for half a second. A report needs an answer from every member,
so the round still had an answer from before that crash.

1. Node A restarts and polls B and C. It has not read the commit records yet, so the round stays open.
2. C answers, commits further entries with B, and crashes. B's later answers show those entries.
3. A reads the records. It restarted its round only if no answer so far had reached them, and B's had.
4. B returns on an earlier disk, and its new answer replaces the former one. Now no log of the round reaches the records.

The same stale answer can make an intact disk look older than its own record, and so count toward a rolled-back majority.

## Fix

An answer can be compared only with records that were read before its request. A replica that needs rounds now starts again with
a first round whenever it receives a recorded entry. That costs at most one tick, and the former round could not count while the records were awaited.

Keeping the highest answer of each member was rejected: a real rollback between two answers would then be missed.

`TestAnswerThatPrecedesTheRecordsIsNoEvidenceOfARollback` failed in 20 of 20 runs before the fix, and in none of 20 after it.
