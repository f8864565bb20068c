# A restart rule that tolerates any rollback of a minority

## Problem

[The witnesses](rollback-witnesses.md) detected a rollback only if it lost more than the last second. Three runs of `49a45f1` showed what that costs:

| Fault | Result |
|---|---|
| log-2 is down for one write. The others are killed, and one bit of that record flips in log-1's WAL | The write was lost in 13 of 36 runs, and in 6 of 6 if the intact node started last. The WAL took the batch for a torn write |
| A rolled-back node's request to a peer reaches a third node, which has that address now | The reply was credited to the dialed node, and 50 of 52 records were lost |
| One node crashes during a 20 s stall of the object store | Writes stopped for 20 s |

The wrong guess was that a short rollback is as unlikely as it is short. Damage to the last batch is the shortest rollback and an ordinary disk fault.

## Options

| Option | Why not, or why |
|---|---|
| Witness every acknowledgement before it counts | A store request or a third disk in every commit. Not built |
| Demote a silent voter, so that two nodes may restart without it | The wait only moves. In a model, two healthy nodes could not elect a leader after the third's promotion, and one lost disk ended the quorum for good |
| A poll of a majority | With 5 replicas a silent leader can hold the lost acknowledgement, and commit with it later |
| **Assume a rollback at every start, and poll all members** | Chosen. `internal/log/multiraft/restart.go` lists its eight rules |

The price is that a restart waits while another member is down. That is inherent: without a record elsewhere, the survivors cannot tell
a crash from a rollback of writes that only the silent node holds.

## Why it is safe

- **Entries.** Let a leader commit an entry, at any time, with an acknowledgement that A has lost. If it still leads when it answers round 1, its answer covers
  the entry. Otherwise it committed before round 2 began, and an intact voter of its quorum reports the entry then. So A votes as if it still had the entry.
- **Votes and reads.** Likewise a candidate that wins with a lost vote, or an intact voter of its quorum, reports the term. A starts above that term.
- **Configurations.** Each committed change is on an intact voter of the previous configuration, whose answer leads the poll onward. So the poll is at most one
  change behind. A voter that this change adds is polled as a learner, and one that it removes gets no further vote.

The rule was first run in a model on the library's `RawNode`: 100,000 random schedules with 516,000 rollbacks and 770,000 configuration changes had no safety violation.

## What the implementation added

- **Configurations need no index.** A replica ID only advances from unused to learner, voter and removed, so the sum of those stages orders the configurations.
  That also orders those of `49a45f1`, and no stored format changed its version.
- **The deposing message is a response.** The model sends `MsgTimeoutNow` to the node that answered as the leader. Sending it in response to the next heartbeat
  needs no such field, and deposes no leader that cannot reach the replica.
- **The same poll tells a replica that it was removed**, which replaced two message types.
- **A connection names its recipient.** Checking each reply was safe but not live: the simulation found connections that stayed with the wrong node
  after the address was right again. A server now closes such a connection. A plain address may be an alias, so there the client dials again after a second.
- **The library accepts a diverged follower silently**, because it skips entries below the commit index. Their terms are now compared.

## Tests

`poll_test.go` runs one replica against scripted members, and `restart_test.go` whole groups. Of 18 mutations, each removing one part, 15 failed a test and 2 made
one hang. Promoting a learner beside an older member was not caught, because the older one is removed first unless a voter falls silent at that moment.

Three log nodes of `49a45f1` were upgraded one at a time under 12 writers, with old nodes restarting in between (one run each, shared machine). No request failed.
The slowest write and count took 0.07 s with SIGTERM, and 1.18 s with SIGKILL.

## Limits

- A former member's disk still counts. A write is lost if A returns to a configuration whose other members have left, one of them was emptied, and the other
  runs unaware. Retired names are refused for that reason. A node that stays in the cluster after a move is not retired, but the case takes three faulty nodes.
- A rollback of a majority, or of an only replica, was no longer detected. [Commit records](../bugs/a24-rolled-back-majority.md) now cover this case and [the previous one](../bugs/a19-revived-configuration.md).
- A leader of `49a45f1` cannot create a replica on an upgraded node [that has restarted again](../bugs/b37-replica-from-old-leader.md), because its entries name no process. The move continues once the leader is upgraded.
