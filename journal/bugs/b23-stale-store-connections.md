# B23: dead pooled connections outlasted a store fault

**Found by** an independent test of network faults, `stale_store_connections_outlast_fault.py`. After a fault of one second, cold
reads got 503 for 50 s.

**Cause.** A stalled attempt closed only its own connection, and its retry took the next of up to 512 idle ones.

**Fix.** A stall or a reset closes all idle connections, also those of the paced client.

**Tests.** `TestStalledRequestDiscardsIdleConnections`.

**Cost and limits.** Requests that follow a stall open new connections.
