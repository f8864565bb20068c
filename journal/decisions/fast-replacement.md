# Replacing a lost node in seconds

## Problem

`52382ff` waited 5 minutes before it moved a silent node's replicas, because a move was expensive. Meanwhile every quorum needed both survivors, and a
restart of either stopped their shards. On nine servers at 3/8 of the full load, the query p99 per 5 s was mostly 50 to 560 ms during that wait, and
20 to 50 ms during and after the replacement (one run).

## The cost of a move

The snapshots of 31 shards had 5.5 MB of keys and 413 MB of entries. Those entries are flushed within a minute anyway. A prototype flushed them first,
on three servers of two cores with 20,000 collections. C is the highest rate with a query p99 of 50 ms, and a list has one figure per run.

| | Without the flush | With it |
|---|---|---|
| Replacement at 0.75C, seconds | 16.5; 15.8 | 3.2; 2.9 |
| Its snapshots, MB | 418 | 27; 22 |
| Replacement at 1.3C, seconds | Over 23 | 4.8; 4.7 |

The prototype waited up to 5 s in each of the four slots for snapshots, so an outage of the object store would have added 20 s for 15 shards. Now all
shards request their flush at once, outside the slots, and share one timeout that any progress restarts.

## The delay

Only the last option was built. The costs of the others follow from the planner's rules.

| Option | Cost |
|---|---|
| One delay of 15 s | A reboot in a cluster of nine merges three cells into one and splits them again. A zone's outage copies a third of all replicas. The pool downloads gigabytes |
| 15 s only if a successor has started | A cluster without one stays at two replicas for 5 minutes |
| 15 s for the node's own replicas, and 5 minutes for everything expensive | A crash with a reboot copies the node's keys twice |

A graceful shutdown sends a last heartbeat with a flag. The leader stores it as a negative value in `Downtimes`, so it survives a leader change
without a new stored field. The price is that a machine that is terminated for good with SIGTERM is replaced after 2 minutes, unless it is drained.

## Results

Three servers of one core each, 21,000 collections and 1,000 steps per second, with a successor that starts 2 s after a kill:
`logvec bench --rate 0.02 --scenario 0:load=1,5:kill=1,7:start=4,45:end`. The former binary had `--replacement-delay 15s`, and the kill 10 s later in a longer run.
Each column is one run. The generator and other jobs shared the servers' cores, so latencies cannot be compared. No answer was wrong.

| | Before | With the flush and the narrow margin |
|---|---|---|
| From the kill until the successor has all 31 snapshots | 22 s | 18 s |
| From its first snapshots to its last | 6 s | 2 s |
| Final leaderships of the survivors and the successor | 14, 12, 5 | 11, 11, 9 |

The margin for handovers is four times wider for a leader that answers promptly, which left the successor half idle. It is now narrow for a minute
after a node of the cell had no leadership.

An earlier run with the flush collapsed when the replacement began: 8,430 queries got 429, and leaderships kept changing until its end. The machine's load average
reached 230 on 32 cores during that run. Whether the unpaced flush contributed is not known, so it still needs a measurement near C on an idle machine.
