# Dividing `multiraft.Replica`

**Problem.** The type had 59 fields and 143 methods. The restart rule and the leadership policy read any of them, and the session's too, so a test of either needed a WAL and a transport.

| Package | Input | Output |
|---|---|---|
| `leadership.Policy` | One `Observation` per tick, which includes the node's own `Faults` | A `Decision`: a successor, a forced handover, or an empty entry |
| `leadership.Election` | Messages of the leader, and ticks without one | Whether to campaign |
| `restart.Rule` | Ticks and answers | `Actions`: poll, confirm or destroy |
| `raftstore` | Batches, WAL records and entries | Stored keys, and the location of each entry |

`Replica` now has 46 fields and 122 methods, after the extraction of `rollback` too. Configuration changes, message handling, snapshots and WAL retention remain in it.

- **Observations are values.** An interface to the replica would have kept lookups lazy, but a test would have to fake it, and the policy's inputs would stay implicit. A leader fills one reused buffer per tick, and nothing per write.
- **`restart.Gate` is an interface.** The rollback checks run in the middle of a round, and change state. As actions they would need a second event for each result.
- **The successor's ranking lost one condition.** It preferred a follower with recent entries, and then the higher match index. The first follows from the second.

The cluster tests of `multiraft` kept their assertions, and alone still detect all 25 mutations of the restart rule.
