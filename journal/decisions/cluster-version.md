# The cluster version

## Problem

At `52382ff` no command or stored field could be added safely. Both failures were measured on three in-process log nodes with the real collections machine.

- A replica that lacked a command recorded an error and continued. With one replica that lacked the create command, 22 to 29 of 83 to 85 acknowledged
  collections were missing after one failover, in three runs. No node reported a failure.
- An unknown checkpoint key was `Corruption`. With one new key type, restarting the earlier code quarantined all three disks.

The code had avoided new fields instead: a backup's timeout is stored in a timestamp's nanoseconds, and the leader overwrites [diverged membership](../bugs/a34-diverged-membership.md).

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the version? | In each shard, raised by an entry of its own log. The system shard's is the cluster's | Only in the placement map: replicas would change behaviour at different indexes, and differently in a replay. A further copy in the membership state: nothing needs it |
| How does `52382ff` stop? | The command has a new service ID, at which it panics. The key `"\x00version"` loads before the machines' keys, and makes it exit | A command of an existing service, which it skips. A new header format, at which it discards its disk |
| Where are the nodes' versions? | In heartbeats, in the leader's memory | In the join command: `52382ff` drops the field, so replicas would differ |
| Which reports count? | A heartbeat of every node that arrives after all reports were equal, and after the delay | A stopped node's last report: it may have stopped for a downgrade. One of 210 simulated upgrades then stopped an older node, and a unit test reproduces that case |
| Where is an older binary refused? | At its heartbeat, which precedes every join, and at its request for a data shard's route | At the join: a restarted node with an unchanged address does not join again. At the heartbeat alone: a query node or compactor of `52382ff` keeps working after that error |
| How is a cluster founded? | The first leader raises every shard through the logs, and then creates the cluster. It waits 5 s at most for a data shard | The version among the initial keys: a founder whose first start follows the others' upgrade would begin with a different state at the same index |
| An unknown command in the log? | The node stops, except at version 0, where every replica records an error | Always stopping: a leader of `52382ff` logs any kind, so one newer client could stop all upgraded replicas |
| After an accepted loss? | The leader activates the version of histories at once, also beside older or stopped nodes | A finalization by the command: after `--offline` the upgrade stayed undoable, and a downgrade overwrote a backup's segments in 3 of 3 runs |
| A restore? | Keeps the backup's version | The newest version: a backup from before an upgrade is the only way back after finalization |

## The automatic delay

| Option | Consequence |
|---|---|
| At once, after the last node | The last restart ends the chance of a downgrade, before the new release has seen any peak |
| Never | A forgotten command silently withholds safety features, and the next upgrade spans two releases |
| **24 hours** | A downgrade stays possible through one daily peak, and no step can be forgotten |

The delay is measured in the memory of the system shard's leader, because nothing new may be stored before the activation. A new leader restarts it,
which errs towards waiting. A restart of another node does not: the minimum uptime of 1,000 nodes would never reach a day.
`logvec up` finalizes before it reports readiness, because it replaces all binaries at once, and may never run for a day.

## Cost and checks

A plain write pays one table lookup and one atomic load at admission and in `Apply`; that was not timed. The start of `logvec up` with 30 shards did not change measurably.
These are three alternating runs on three cores of a busy machine:

| Milliseconds until ready | `52382ff` | With the version |
|---|---|---|
| New directory | 1,384, 1,603, 1,437 | 1,289, 1,698, 1,352 |
| Reopened | 3,334, 3,479, 3,379 | 3,469, 3,545, 3,219 |

The first form of `TestUpgradeUnderFaults` missed, in 24 seeds, a mutation that finalized automatically beside older nodes: all nodes were upgraded before a new leader had
every heartbeat. Half of the seeds now keep one log node old for a third of the fault period.

## What stays

- **The copy of the membership state**, now once per leadership at version 0 instead of after every start of a log node. Disks that went through a rolling upgrade
  from `49a45f1` to `e462288` can still differ, and may be upgraded directly.
- **The timeout in a backup entry's nanoseconds.** A real field could be used only after finalization, so the encoder would remain beside it. Without the encoder, a killed export
  would lose its lease until then, and delay the purge of its shard.

## Limits

A node that is stopped for a downgrade within a few seconds before the activation is refused, and keeps its data.

A query node or compactor of `52382ff` that is paused for over 5 s is deregistered, so it does not prevent a finalization. When it resumes, it can use the
leaders that it has cached until it must look one up again. Closing that would add the version to every request.
