# J33: a forgotten query node lost updates after the finalization

Found by an independent test of upgrades, by a model. A query node of `7af6b8b` could not reach the system shard's cell, so the cluster
deregistered it after 5 s, and the finalization succeeded. The node kept its cached leaders in the other cell. It accepts every version above a
record's offset, and encoded versions are at least 2^52, so each stale `if_versions` got 200. That overwrote acknowledged updates in 3 to 7 of 12 collections.

## Cause

A data shard learns a client's binary only in `MethodGetRoute`, and a route stayed valid for a whole Raft term.

## Fix

From `RecoveryEvidence`, the term in a leader's stamp includes the shard's version (`logproto.ComputeStampTerm`). To a client, an activation is then an election
of the same node. Every release from `52382ff` discards its route and a read's result at a reply of another term, and the leader refuses an envelope of another term.
The next route is refused to an older binary, so that node gets 503 for all reads and writes of the shard. The same holds for compactors, and for later versions.
`Apply`, the log and the receipts keep the Raft term. A route's version check now follows its stamp, so no activation fits between them.

A command that the leader had accepted before the activation is still applied. Its versions precede the activation too, because the data shard's version selects the encoding.

The first attempt started at `StateValidation`, at which earlier builds send the Raft term. An independent test of mixed leaders, by a model, showed that a stamp's term then
decreased at an election, so a rejection was never final: 7 to 9 of 18 writes to deleted collections got 504 after 10 s instead of 404. `TestStampHasTheRaftTermBelowRecoveryEvidence` covers that.

| Option, not built | Why not |
|---|---|
| Refuse conditional appends without a new field | It leaves reads, unconditional writes and compactors, and a new node with a stale cached version would be refused too |
| Close the connections at the activation | A relay hides the client's connection, and one connection serves all shards |
| Transfer the leadership at the activation | Old routes are valid until the transfer, which can fail |
| Wait for deregistered nodes | A removed node would block the finalization |

## Cost

At each activation, a client repeats its requests in flight once, after one probe per shard. The deduplication table answers the commands.
A forgotten node stays ready until it reaches the system shard.

## Tests

`lognode` `TestFinalizationInvalidatesTheCachedRouteOfAnOlderClient` fails without the fix. `TestFinalizationUnderLoadAppliesEachCommandOnce` covers current clients.
With real processes of `7af6b8b`, the finder's script lost 0 of 12 updates in three runs, and every stale write got 503.
