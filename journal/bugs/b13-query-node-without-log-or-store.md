# B13: a query node without the log or the store failed reads of healthy nodes

**Found by** independent tests of recorded requests, of cut links and of unconfirmed leads (`owner_cut_from_log_fails_reads.py`, `query_node_without_store_fails_reads.py`,
`large_result_defeats_hedge.py`, `large_result_defeats_hedge_in_pool.py`).

**Symptom.** Reads through a healthy node got 503 after 10 s. Pausing the same node failed none.

**Cause.** The node answered pings, and kept the read until its deadline. The hedge was refused because it would load a large segment, or its reply asked for a memory reservation, which did not count as an answer.

**Fix.** That reply counts as an answer. After 0.5 s, and then at doubling intervals, the caller probes the node: it is stalled if a barrier takes 0.4 s, or if none of its reads of the store was answered for 0.75 s.
If it is stalled and the next node is not, the read also runs there, without a hedge's limits. The first call continues, because its node may hold the only warm copy in an outage of the whole store.

Repeating every slow read was rejected: in an overload it doubles the work.

**Tests.** `TestOwnerWithoutTheLogOrTheStoreFailsNoRead`, `TestHedgeWithALargeResultCountsAsAnswered`.

**Cost.** One timer per forwarded call, and up to ten small probes for a call that lasts 10 s. In the script, the affected reads take 1.1 s.
