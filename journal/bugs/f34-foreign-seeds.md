# F34: the source's nodes logged no error after a restore

## How it showed

Found by the independent test of the operator's tools. In `source_query_node_logs_no_error_after_restore.py`, restored log nodes took the
old addresses. The old query node and compactor logged only that no leader was reachable.

## Cause

The TLS handshake refuses another cluster ID, and the client of the log treats that as an unreachable node. Its own check for a restored
cluster was never reached.

## Fix

A process without a log node asks its seeds for their cluster IDs within 5 s of a connection attempt, and logs an error that names each
other ID.

## Test

`TestClientsReportAnotherClusterAtTheirSeeds`.

## Cost and limits

One connection per seed every 5 s while a log node is unreachable.

## Rejected

Exiting, because one reused address must not stop a node.
