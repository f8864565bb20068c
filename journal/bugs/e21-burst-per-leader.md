# E21: each new leader of the system shard grants another burst

**Found by** a measurement of [E20's related lead](e20-rate-quota-after-leader-pause.md). `new_leader_grants_another_burst.py` shows it.

**Symptom.** After one handover, a tenant with a quota of 40 per second got 363 answers in 7 s. The quota allows 320, and the control got 321.
Beside a slow or paused leader, 30 to 110 requests passed a quota of 20 per second.

**Cause.** The ledger of debts is only in the leader's memory. Until the new ledger has reached the query nodes' own debts, each node admits the whole quota.

**Tried.** In a prototype, query nodes restored confirmed debts to a new leader. The script then admitted 324 to 328 requests instead of 363, where 320 are allowed.
With pauses of 1.5 s, the excess fell only from 110 to 67, in one run each. It was not merged, because it was neither reviewed nor tested in a rolling upgrade.

**Fix.** Each report also has the debt that its node knew before. In its first second, a ledger takes the highest one. An earlier release ignores the field.
`TestRateQuotaIsSharedByAllNodes` changes the leader 12 times in 60 s, with 8 nodes and a quota of 100. Taking only the first report admitted 104.8 per second,
because the first node to report is the one with the oldest knowledge. While there is no leader, each node still enforces the whole quota by itself.
