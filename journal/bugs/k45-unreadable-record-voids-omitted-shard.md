# K45: `accept-loss` voided a commit record that it could not read

**Found by** an independent test of [the evidence of omitted shards](accept-loss-voids-other-shards.md), by a model.

**Symptom.** Majorities of two shards were rolled back, and the command omitted one, whose third node was down. The store answered its read of one record with 503. The command logged a warning
and exited with 0. When the third node returned, the omitted shard served without acknowledged writes, and reported nothing.

**Cause.** `readListing` continued after any read error. The history object then lacked that node's `SyncedEntry`, so only one voter counted as rolled back.

**Fix.** `StartHistory` fails at an unreadable record, unless it accepts the losses of all shards. That also removes the record ID 0, which stood for such a record.

**Tests.** `TestHistoryWithOmittedShardsNeedsEveryRecord` fails without the fix. `TestAcceptanceOfAllLossesIgnoresAnUnreadableRecord` covers `--offline`.
In 3 of 3 runs of the finder's script on real processes, the command exited with 1 and no stale record was served.

**Cost.** The operator must repeat the command after a failed read. A record whose GET fails permanently needs `--offline`. An object with invalid content is still ignored.

**Rejected.**

| Option | Why |
|---|---|
| Count the node of an unread record as rolled back | One rolled-back disk beside it would stop a shard with an intact majority |
| Fail only if that node is a member of an omitted shard | The unread records may be the only ones that name the shard or its members |
