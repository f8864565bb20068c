# The start gate

**Problem.** Three servers that started on disk copies while the object store was paused returned a deleted record, and acknowledged a write (G1). Commit records covered the delete, but a
start gave up on them after 3 s, so that a power loss would not need the store. When the records were read in time, only the shards with a loss stopped. The others elected leaders,
and the latest disks then lacked those entries: a second rollback ([A37](../bugs/a37-return-to-latest-disks.md)).

| Option | Result |
|---|---|
| Serve, and exit when the records arrive | The earlier behaviour: wrong answers for the length of the outage |
| Every start waits for the records | One restart during an outage would leave a shard without a spare replica. Not built |
| A restarted majority waits, with an override | Chosen. A minority's poll always reaches a running holder of each committed entry |

**Details.**

- A voter below its vote floor counts as restarted. Otherwise two consecutive rollbacks would each look like a minority.
- The records of a minority may stay unreadable, because each holder of an entry records it. One damaged object would otherwise stop every restart of the cluster.
- A replica with a loss now stays unconfirmed, and so does every other replica of its node. Before, it raised its term and only lacked a leader.
- One shard can finish its poll before another has found its loss. So a majority also waits for the node's replicas that have not seen a holder yet. That wait ends after 3 s, because those may have silent members.
- The override lasts until the node's next start, and only a waiting node accepts it. A flag would stay in a unit file, and turn the gate off for good.

**Cost.** After a total power loss, and at each start of a single server, shards need the object store or `cluster resume --without-records`. A loss in one shard also stops the other
restarted replicas of its nodes.

**Structure.** Detection moved from five files of methods on `multiraft.Replica` and `session` to `log/rollback`. `Detector` and `Checker` take events and return decisions, so their tests need no WAL or transport.

**Tests.** `TestRolledBackMajorityWaitsForTheObjectStore` fails without the gate, and `TestLossInOneGroupStopsTheOtherGroupsOfItsNodes` without its extension to the node. The reproduction on real processes
got 503 for the read and the write in three of three runs. The tests of late records now use the override, which is the remaining way into those states.
