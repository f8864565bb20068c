# E7: canceled reads stayed queued on log nodes

**Found by** an independent test of overload, with `cancelled_reads_queue_on_log_nodes.py`.

**Symptom.** After one tenant had canceled counts of large tails for 20 s, another tenant got 503 for up to 56 s.

**Cause.** A large read waited for one of the node's eight slots without its caller's context, and the node assembled and sent every reply.

**Fix.** Reads of leaders and followers, and relayed requests, stop waiting with the caller's cancellation, deadline or connection. They wait for [their own connection](b12-large-log-replies.md) before they take a slot. A reply that is already queued is still sent: at most two groups of 64 MiB, or two larger replies, per connection.

**Test.** `lognode` `TestCanceledLargeReadsDelayNoLaterRead` failed before the fix.

**Cost.** One context per read that arrives over a connection.
