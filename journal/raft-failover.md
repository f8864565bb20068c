# Elections in one round

## Problem

A node leads many groups, and its failure is over only when the unluckiest of them has a leader. With an election timeout
of 0.6 to 1.15 s we expected 1.15 s. `TestFailoverTakesOneElectionTimeout` (64 groups, simulated time, 2 ms one-way delay,
nodes ticking in phase, 90 failures) showed otherwise:

| | Minimum | Median | p90 | Maximum |
|---|---|---|---|---|
| The library's rules | 1.05 s | 1.65 s | 2.25 s | 3.99 s |
| With `contestPreVote` | 0.90 s | 1.10 s | 1.15 s | 1.16 s |

Two cases each cost another whole timeout. They were fixed together, and not measured apart.

1. Both followers time out in the same tick, grant each other's pre-vote, and vote for themselves. Now the replica with the
   lower ID drops a pre-vote request that crosses its own, if the logs are equal.
2. The follower with the longer log asks while the other's lease still runs, and is ignored. The other then asks and is
   refused. Now a replica that refuses a pre-vote for its log campaigns at once.

Both rules only drop or start pre-votes, which change no state.

## Alternatives

- Letting the lower ID campaign again three ticks after a tie also works for the first case (worst of 1,200 single-shard
  failures: 1.175 s, against 2.075 s in 450 without it). It repairs a split vote instead of preventing it.
- A shorter timeout would hide the second round, but turn stalls of a few hundred milliseconds into elections.

## Slow disks

Heartbeats never wait for the WAL, so a 2 s sync on all nodes causes no election (`TestBriefStallsCauseNoElection`).
Vote requests do wait for it, although the library allows otherwise: a candidate that wins on two other votes and loses
its own term in a crash could win the same term again, with a different log.

## A fixed order instead of a random timeout

With ten shards per node, a failure still took nearly the longest timeout, and either follower could win, although only one of them has the shard's views warm.
Followers now campaign in the order of the placement, 100 ms apart. The timeout is random only after an election has failed.
The same test, 30 failures each: 0.94 to 1.16 s before, and 0.59 to 0.66 s now. The silence that causes an election is still 0.6 s, but a stall
of 0.7 s now always causes one.
