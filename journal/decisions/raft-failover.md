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

## Slack below the 2 s

`TestFailoverTimeDuringLargeWrites` failed 2 of 10 runs with write pauses of 2.02 and 2.48 s. Goroutine dumps at a waiting probe, and a temporary log of each Raft
message between an election and its first commit, showed these causes. Gains are from each change's own test in virtual time.

| Cause | Change | Gain |
|---|---|---|
| An exit waited for the election timeout | A follower campaigns after two ticks with a closed or refused connection | From 0.6 s to under 0.3 s |
| A node that runs 5% of the time led until the planner had confirmed its delay, and a query needs up to eight round trips | It counts its lost ticks, and hands over after two stalls | From about 4 s to under 0.9 s |
| **A reelected leader resent its log.** A vote request overtakes the large appends in flight, and the follower answers those with index 0 in the new term. The library takes that as a match at 0. Every restart of a peer causes such an election | Drop that answer | No snapshot instead of one. With real processes such a first commit had taken 0.8 to 1.0 s, and unlogged ones up to 2.8 s |
| A candidate's timeout ran during the sync of its own vote | It starts after that sync, and grows with it | With syncs of 1.2 s, a leader within 4.6 s instead of none |
| A client waited 0.75 s for a silent node on each of its connections | The first timeout closes the others | Not measured alone |
| A restarted query node owned its collections at once, and its own clients waited for the stalled store | For a minute it hedges loads to the standby after 0.5 s | From 3 s to under 1 s |

What failed:

- One failed connection check sufficed at first. A mere reset then sometimes caused an election, because the client dials again only when it is used.
- In 1 of 150 exits, the standby's pre-vote arrived a tick before the other follower had forgotten the leader, and the cold third node won. One repetition a tick later gave 0 of 1,000.
- Extending the timeout by twice the sync, without a bound, left a group leaderless for over 15 s after a full disk (`TestRandomFaults`).
- The slow first commits took 0.6 or 1.8 s, which matched the backoff of a lost probe. That guess was wrong, and a test in virtual time with a short log did not reproduce them.

A shorter election timeout was not tried: stalls of 0.4 s are common on virtual machines.
