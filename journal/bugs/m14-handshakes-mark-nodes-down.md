# M14: one tenant's burst made HAProxy mark every node with TLS down

**Found by** an independent test of the connectors, by a model.

**Symptom.** After 1,000 simultaneous queries, HAProxy had no server, and another tenant got 503 too.

**Cause.** `timeout connect 500ms` includes the handshake, which a node queues. One timeout marked the node down, and the health checks waited in the same queue.

**Fix.** With TLS the timeout is 15 s. The checks can still fail, so `force-persist` keeps routing when no node is up. That left 1 to 2% of the burst with 503: reads whose node was marked down during their handshake.
The backend of reads now answers those with 502, which is repeated.

**Rejected.** A timeout of 5 s failed a third of the requests when 16 busy loops shared the four cores; with 15 s none failed. A handshake that takes longer still gets 503. Checks on the diagnostics port need a second address per node, and say nothing about the public port.

**Test.** `TestHAProxyServesRequestsWhileAllHandshakesAreSlow`. On real processes, all 3,000 requests of three bursts and all of the other tenant got 200.

**Cost.** With TLS, a write that needs a new connection to a node that has just become silent waits 15 s instead of 0.5 s. A read for which no node is left can get 502 instead of 503.

## A regression with M13

An independent test of the fix, by a model, paused two of three servers. The third became unready, so `force-persist` selected each owner, and 14 of 24 requests got 502 after 60 s instead of 503 after 10 s.

While no node is ready, requests now go to the backend `live_nodes`, which checks only that a node answers (`TestHAProxyAvoidsASilentNodeWhileNoNodeIsReady`). That costs a third list of servers, and two more checks per node and second.
