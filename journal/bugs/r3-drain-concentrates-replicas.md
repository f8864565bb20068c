# R3: a drain put a majority of every shard into one zone

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** With nodes in the zones a, a, b and c, the drain of b's node exited with 0. Every shard then had two voters in zone a, and nothing reported that.

**Cause.** A drain checked only the number of the remaining nodes.

**Fix.** `cluster drain` refuses a live node if the active nodes can keep each zone at a minority only with it. `--allow-zone-majority` overrides that, as for a defective machine.
A node that is down is drained as before, because its replicas move anyway. `cluster status` names the zones that have a majority, which also covers such replacements.

The command checks the status, so it works with log nodes of any release. Two drains that start at the same instant can both pass.

**Tests.** `TestDrainIsRefusedIfOneZoneWouldGetAMajority` and `TestStatusNamesZonesWithAMajority`. `drain_puts_majority_into_one_zone.py` fails without the fix, and passed 3 of 3 runs with it.

**Cost.** Automation that drains the only node of one of three zones needs the flag, or must add its successor first.

## A stopped node skipped the check

**Found by** a review of that fix, by a model. `drain_puts_majority_into_one_zone.py --stopped` showed it: the drain exited with 0, and 3 of 3 shards had two replicas in one zone.

**Cause.** The exemption above was wrong. A stopped node keeps its replicas for up to 5 minutes, and gets them back if it returns later. A drain moves them at once, and for good.

**Fix.** Only a `dead` node is exempt, whose replicas have already moved.

**Test.** `TestDrainIsRefusedIfOneZoneWouldGetAMajority` asserted the exemption. It now expects the refusal, and fails without the fix. The script passed 3 of 3 runs.

**Cost.** Ending the wait for a silent node by a drain needs the flag in such a cluster.

## A dead node in another zone skipped the check

**Found by** a review of that fix, by a model. While the only node of zone c was dead, no placement could survive the loss of a zone, so the drain of a's only node passed, and the majorities outlasted c's return.
The check now also counts the dead nodes. `TestDrainIsRefusedIfOneZoneWouldKeepAMajorityAfterTheReturnOfADeadNode` fails without that. An independent test saw the refusal on real processes.
