# E21: each new leader of the system shard grants another burst

**Found by** a measurement of [E20's related lead](e20-rate-quota-after-leader-pause.md). `new_leader_grants_another_burst.py` shows it.

**Symptom.** After one handover, a tenant with a quota of 40 per second got 363 answers in 7 s. The quota allows 320, and the control got 321.
Beside a slow or paused leader, 30 to 110 requests passed a quota of 20 per second.

**Cause.** The ledger of debts is only in the leader's memory. Until the new ledger has reached the query nodes' own debts, each node admits the whole quota.
