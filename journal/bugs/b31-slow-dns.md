# B31: slow DNS prevented every new connection

## How it showed

Found by the independent test of the operator's tools. In `slow_dns_prevents_all_new_connections.py`, the first of two nameservers was
silent, and restarted nodes never became ready.

## Cause

The lookup shared the 750 ms of a connection attempt, and was canceled with it. No attempt could succeed.

## Fix

A lookup continues after its attempt has ended, and the process keeps each host's last result. An attempt waits 100 ms for a new result, and
then uses the last one.

## Test

`TestSlowLookupServesALaterDial`.

## Cost and limits

While DNS is slow, the first attempts after a change of address go to the old one.

## Rejected

A longer timeout for connections, which would delay the failover from a dead node.
