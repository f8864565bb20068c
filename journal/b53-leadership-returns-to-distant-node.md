# B53: the system shard kept returning to a slow node

**Found by** an independent test of network faults, with `system_shard_returns_to_slow_leader.py`.

**Symptom.** The system shard's preferred leader had a round trip of 630 ms to its peers. The shard had eight elections in 25 s, and the planner never relieved the node.

**Cause.** That round trip exceeds the election timeout, so the node lost the leadership, and its successor handed it back. Each change restarted the planner's observations.

**Fix.** A leader does not yield to a preferred node whose round trip is at least 450 ms and twice that of its own quorum. A leader that is slow itself, or must leave, still does.

**Test.** `multiraft` `TestLeadershipDoesNotReturnToANodeWhoseRoundTripExceedsTheElectionTimeout` fails without the fix.

**Cost.** After the link has recovered, the leadership returns only once the median round trip shows that.

## Follow-up: a leader that no map reaches

**Found by** an independent test of operator tools (`distant_leader_is_never_relieved.py`), in 3 of about 60 trials.

**Symptom.** A node with a round trip of 800 ms kept a shard, and its drain timed out.

**Cause.** Heartbeats are pipelined, so a leader survives any round trip unless the onset of the delay causes an election timeout. A call fails after 750 ms of silence, so the node could neither report its delay nor
receive the map that would relieve it. A delay that grows over a second avoids the election timeout (`gradually_distant_leader_is_never_relieved.py`).
In one run the node led the system shard itself, had the map, and still kept that shard. That run was not traced.

**Fix.** The decision needs no call. A node with no peer within 600 ms refuses leadership. After 4 s it steps down from each group in which a majority of the other voters accepts leadership.

**Tests.** `lognode` `TestLeaderThatIsTooDistantForCallsStepsDown` fails without the fix. Of 64 simulated clusters with round trips of 0.63 to 1.8 s, 14 kept such a leader for 40 s before, and none for 10 s after.

**Tried.** Refusing leadership only after the 4 s. If all links were slow, the first node stepped down before the others refused, and no election succeeded (`TestLeadersStayIfAllNodesAreTooDistantForCalls`).
A longer timeout for calls was rejected, because it delays the failover from a paused node.

**Cost and limit.** The group waits for an election, as after a crash. The rule does not apply while half of the node's groups send large entries, because their queue would make any successor look distant too.
