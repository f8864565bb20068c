# J13: a node whose clock was behind accepted an expired key

**Found by** an independent test, by a model, of a limit that the manual admitted.

**Symptom.** A query node whose clock was 4 minutes behind accepted a write 10 s after the key's expiry, and stayed ready.

**Cause.** Only the node's own wall clock decided.

**Fix.** Every 5 s the system shard's leader reads its voters' clocks, as the expiry of records does. Each refresh of the keys returns the time that a majority has reached, and a node advances that with its monotonic clock.
A key is expired if either that time or the node's own says so. The leader's own clock was rejected, because one clock that is ahead would then expire keys on every node.

**Test:** `TestKeyExpiresByAMajorityOfTheSystemShardsClocks`.

**Cost.** One request per voter every 5 s, and 10 bytes per refresh. No stored format changes. A node whose own clock is ahead still refuses a key early, and a leader of `7af6b8b` reports no time.
