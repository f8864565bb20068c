# C22: each leader change of the system shard restarted the replacement delay

**Found by** a review of the design. It was then seen on nine overloaded servers, where a killed one was still active after 50 s, with a delay of 15 s.

**Cause.** Silence was measured only in the leader's memory, from the start of its leadership or its last pause.

**Fix.** The plan stores each silent log node's downtime in `Layout.Downtimes`, in steps of a twentieth of the delay, and at least 5 s. The next leader
continues from that value, and still waits 5 s for a heartbeat. Time without a leader does not count, so an outage of the system shard replaces no node.

Earlier releases ignore the field and apply the rest of the plan, so versions and targets agree. As leaders they start the delay again, as before.

**Test.** `TestReplacementDelayContinuesAfterLeaderChanges` fails without the fix. It also requires that a node's return resets its downtime.

**Cost.** Up to 20 commands per failed node. A leadership shorter than one step still adds nothing. The delay before other nodes download the copies of a
large collection is unchanged: a new leader starts it again.
