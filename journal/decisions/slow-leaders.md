# Slow and unreachable leaders

Raft replaces a leader only when its followers stop hearing it. That left two faults uncovered: a leader that is slow, and
one that clients cannot reach. All figures with real processes are from 16 cores of a shared, overloaded machine.

## A slow leader

The planner has since taken over these decisions, with other signals and periods ([cells.md](cells.md)).

In a cluster of 24 log nodes, one leader had a link three times narrower than the others. Its shards' writes waited for
seconds while its followers were nearly idle, and killing it repaired the cluster.

### The signal

| Option | Verdict |
|---|---|
| The leader's commit latency against a limit | Not built. It cannot tell a slow leader from slow followers, distance or overload |
| Complaints of query nodes | Not built. They see only the leader, so they have nothing to compare it with |
| Round trips between all replicas, compared pairwise | Chosen. The round trip between two followers says what the quorum would cost without the leader |

A probe is an ordinary message in the Raft frames, so it waits in the same queues and loops as an append. Each pair uses the
higher of its two medians. A node that runs 15 ms in every 300 sends its probes while it runs and gets the replies at once,
so by its own measurement it is fast. Only its peers see the pauses.

A slow disk does not lengthen a round trip, so replicas also compare their sync times. That margin is wider, 100 ms against
20 ms, because an entry commits without the leader's disk.

### What failed

- **The hold-down flag was cleared by any frame without it.** In one of four runs behind a narrow link, leadership returned
  after 8 s instead of 2 minutes. A congested connection had been replaced, and its remaining frames, built before the flag
  was set, were still arriving. Peers now remember the flag for an election timeout. 40 runs of 40 then passed.
- **Congestion can cause an election before the transfer completes.** The same trace showed it. If that happened before the
  leader had yielded, it would get no hold-down, look healthy once idle, and get the shard back. A leader that is deposed
  while a follower is much faster is now held down too.

### Results

| Fault, under `synctest` | Leadership moves after | Returns after recovery and hold-down |
|---|---|---|
| 40 ms added to the leader's links, or syncs of 400 ms; 3 or 5 replicas | 3.5 s | 1.5 to 1.8 s |
| The Raft loop runs 5% of the time | 4.2 s | |
| A link of 300 kB/s for a load of 400 kB/s, beside links of 900 kB/s | 4.6 to 4.9 s | |

With real processes and one of three log nodes running 5% of the time (`TestSlowLogNodeLosesItsLeaderships`), the status
showed new leaders after 4.6 s. Writes to 20 collections, in one run:

| Phase | p50 | p90 | Maximum |
|---|---|---|---|
| Healthy | 8.8 ms | 16 ms | 21 ms |
| The slow node leads, which was the permanent state before | 9.7 ms | 225 ms | 291 ms |
| The slow node follows | 7.7 ms | 13 ms | 15 ms |

No leader yielded with distant nodes, uniformly slow disks, one delayed link, a hot shard at 80% of its leader's link, or
stalls of up to 1.5 s. None yielded either among six log nodes in 55 s of `logvec bench agents --rate 0.1` on a machine
with a load average above 100, where the median write took 1.8 s.

### What the signal cannot tell

A link that one shard saturates looks like a narrow link, and a narrow link without load looks healthy. Telling them apart
needs a bandwidth test, which would load the link that is in doubt. So the cluster tries, and limits the cost of a wrong guess:

- A shard that would saturate any leader moves once. Its successor sees that it became slow soon after another voter
  yielded, and stays.
- A node behind a narrow link gets its shards back after the hold-down, and loses them again about 5 s later. The hold-down
  grows from 2 to 8, 32 and 128 minutes.

### Transfers to a follower that lags

On separate machines, after a load that saturated the links, write p99 stayed at 600 ms even at 1% of the rate, while query p99 was 30 ms.
The first guess was BBR, the machines' congestion control: a restart with CUBIC gave 56 ms. So did a restart with BBR (52 ms).

The leader's log had the cause: 76 transfers of one shard to its preferred leader, 1.8 s apart, and each paused proposals until it timed
out. A follower counted as caught up within 2,048 entries, but that one lacked gigabytes in large entries. A transfer to the preferred leader now needs a
successor that has what the leader had 200 ms ago. `TestLeadershipDoesNotMoveToALaggingFollower` saw a write of 594 ms before that.
The first fix compared with the commit index. The load of the full data set showed 25 transfers in a row again, probably because both followers
lagged, and so the commit index with them. Applying the rule to a slow leader's own transfer was a mistake, and is undone: its followers lag because
it is slow. One that lost 73% of its CPU time to the hypervisor kept two shards for 45 s. It is not known how much of that was due to the rule: in virtual
time a leader must still send its uncommitted entries first, and trying the transfer between two entries was no better.

That load also showed a node that lagged for minutes in two shards that it followed. Its WAL could not be truncated, reached 95% of the budget, and
it refused every write of the two shards that it led, while their followers were at 18%. Such a leader now hands over (`TestLeaderNearItsWALBudgetHandsOver`).

## An unreachable leader

A leader that its followers reach keeps its shards, so a query node without a path to it failed all their requests.

Moving leadership on a client's complaint was not built: two clients with different broken links would move it back and
forth, and one client's fault would pause everyone's writes. A relay affects only the client concerned.

The follower forwards the bytes once and keeps no state. The envelope is checked by the leader, and the stamp is timed by
the client, so a relay is a network delay and the argument for I2 is unchanged. The one new case is the relay's own
transport error. It reports "not sent" and "no reply" separately, and the client treats them as its own.

With each log node in turn separated from all query nodes (`TestQueryNodesRelayAroundALogNode`), the longest time between
two successes of a client was 0.86 to 0.95 s, of which 0.75 s is the silence timeout. No request failed.

## Effect on the failover measurement

`TestFailoverTime` slows a node before its four network faults. That node is then held down and leads nothing, so some
later gaps are near zero and measure no failover. With the slow fault left out, the worst of 18 log-node faults was 1.46 s;
with it, the worst of 14 was 1.80 s.
