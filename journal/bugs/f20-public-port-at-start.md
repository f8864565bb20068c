# F20: the public port did not answer during the start

## How it showed

Found by the independent test of cluster procedures. In `public_port_hangs_during_start.py`, probes of a query node that waited for a log
node got no response in 12 s.

## Cause

The listener was opened first, and served only after the whole start. Requests waited in its queue, writes too.

## Fix

A small HTTP server answers on the same listener until the gateway takes it over: 200 for `/healthz`, and 503 for all else.

## Test

`TestPublicPortAnswersDuringTheStart`.

## Cost and limits

A request that arrives just before the end of the start gets 503 instead of waiting.

## Rejected

Opening the port later, because `/healthz` must answer during a long recovery.
