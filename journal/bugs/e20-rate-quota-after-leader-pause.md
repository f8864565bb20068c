# E20: a tenant below its rate quota got 429 after a pause of the system shard's leader

**Found by** an independent test of histories, as a lead. `leader_pause_makes_rate_quota_refuse.py` shows it.

**Symptom.** At replication factor 1, after a pause of 3 s, a tenant at 70% of its quota got five 429s.

**Cause.** Query nodes kept sending reports to the paused leader, each with a second of charges. The leader added all of them when it resumed,
as if those requests had just arrived.

**Fix.** A node sends no report while its last successful refresh of the tenants is 1 s old. It keeps only the charges that are still
outstanding locally, and reports those afterwards.

**Tests.** `TestLeaderPauseRefusesNoRequestBelowTheRateQuota` fails without the fix.

**Tried.** Dropping all charges meanwhile gave a tenant above its quota a further burst after the pause
(`TestOutstandingDebtReachesOtherNodesAfterALeaderPause`).

**Cost and limits.** What the nodes admit in excess during such a pause is no longer all deducted afterwards, as with an election: in the script,
42 to 45 extra requests at a quota of 20 per second, instead of 3. One report per node from the pause's first second still arrives late. By reading, that can
still refuse a tenant whose quota per second is about the number of nodes that it uses.

**A related lead.** Another test counted 14 requests above a quota of 20 per second after a log node's restart, and 55 with a narrow link. Without
a leader each node enforces the whole quota, and a new leader starts without debts. With two query nodes and one election, the script counts
27 extra requests before the fix. That is the documented behavior. The narrow link was only modeled, in virtual time: in 30 s, three nodes admitted
3 to 45 extra requests with answers delayed by up to 0.9 s, and three quotas at 1.5 s. The fix changes those counts by at most 4.

**A slow server, measured.** For 30 s, 24 clients exceeded a quota of 20 per second on three servers. For 20 s of them, one server ran only 30 ms between pauses.
The table has the requests above the 620 that the quota allows, from one run each. Without a fault there were 3.

| Pauses | A follower of the system shard | Its leader |
|---|--:|--:|
| 0.15, 0.4, 0.7 or 0.9 s | 1 to 4 | 30 to 48 |
| 1.5 s | 36 | 110 |

The slow leader lost its leadership each time, and each new leader grants one more burst. Restoring the debts from the query nodes was rejected, by reading:
a report that waited for the election would add repaid debt, and refuse a tenant below its quota again.
