# F42: beside a paused query node, every batch of an import took 111 s

**Found by** an independent test of operator tools (`import_stalls_per_batch_on_paused_endpoint.py`).

**Cause.** The client rotated through its endpoints, and remembered no failure. A request without a response costs 90 s, and 21 s more for its order.

**Fix.** An endpoint that fails, other than with 429, is used last for ten times that cost. A request still tries every endpoint before it repeats a failed one.

**Test.** `TestClientAvoidsASilentEndpointWhileAnotherWorks`.

**Cost and limits.** The first requests to the paused node still take 111 s. After it resumes, the import may not use it for 19 minutes.

**A regression.** An independent test of the fix found that a request never left an endpoint that answered 429 (`import_stays_on_throttled_endpoint.py`). It now tries the
others again, from its seventh attempt also those that failed recently (`TestThrottledClientReturnsToARecoveredEndpoint`).
