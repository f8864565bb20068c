# An empty ID in `get` or `delete` got 400

**Found by** an independent test of the clients, which compared the answers with Chroma's.

**Cause.** A selection used the validation of a write.

**Fix.** The gateway omits empty IDs from a `get`, `query` or `delete`, because no record has one. A list of only empty IDs selects nothing.
`deleted` counts them, as in Chroma. No empty ID reaches the log or another node, and there is no cost.

**Tests.** `TestEmptyIDSelectsNoRecord` fails without the fix.

**Not changed.** The filter keys `""` and `#id` still get 400. Chroma treats them as absent keys, so `$ne` matches every record: its delete with
`{"#id": {"$ne": "a"}}` removed `a`. The table of differences now lists that.
