# E15: a paused server delayed a key's revocation on healthy ones

Found by the independent test of clients. In `paused_aggregator_delays_key_revocation.py`, a server accepted a revoked key for 0.9 s while its cell's
aggregator was paused. The periodic refresh had only that path until its timeout.

A node now also reads the system shard directly once 200 ms have passed without a successful refresh. So that this does not happen in a healthy cluster,
the aggregators' interval fell from 200 to 180 ms. That raises the messages at the system shard's leader by a tenth. With 160 ms,
`TestIdleTrafficStaysWithinTheCell` exceeded its limit at 300 servers. A deleted tenant's name stays reserved for 600 instead of 540 ms.

Test: `node` `TestSilentAggregatorDoesNotDelayARevocation`.
