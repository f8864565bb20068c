# B12: large log replies never arrived

**Found by** independent tests of compaction and of overload (`large_write_on_slow_link_is_never_flushed.py`, `large_log_replies_reset_connection.py`).

**Symptom.** An acknowledged write of 120 MB could not be flushed or read at 10 MB/s. Sixteen concurrent reads of 90 MB got 503 on a healthy log.

**Cause.** A batch is read whole. Each read had 10 s, and its retry began at the first byte. The server queued replies without waiting for the link, and closed the connection at 256 MiB, so the client repeated all of them.

**Fix.**

- A bulk read's timeout restarts while large replies arrive on its connection. A relay uses the caller's deadline instead of 10 s.
- A large reply reserves its bytes on the connection before it is assembled, until the writer takes it. Relayed replies and forwarded query results wait in the same way.
- After a view's barrier has reached a request's deadline, the next one runs in the background without a deadline, and later requests wait for it.

**What remains.** Requests get 503 until that transfer ends. A relay forwards only whole replies, so a relayed read still fails if the leader needs over 10 s to send it to the relay.

**Tests.** `lognode` `TestBulkReadTimesOutOnlyWithoutProgress` and `TestConcurrentLargeRepliesKeepTheirConnection`, and `view` `TestLogReadThatOutlastsARequestServesALaterOne`, failed before the fix.

**Cost.** One connection assembles at most 64 MiB of replies at once, or one larger reply.

**Follow-up.** In an independent test of the fix, a client with a timeout of 5 s never got a result (`large_batch_on_slow_link.py --case client-timeout`), because only a deadline started the background barrier. A cancellation now does too, so a canceled request can leave one read per view running. `TestLogReadThatOutlastsACanceledRequestServesALaterOne` failed before.
