# R11: contradictions of the manual

**Found by** an independent list of the promises of `7af6b8b`, by a model. It has 28 pairs of statements that contradict each other.

**Cause.** A change rewrote the page of its feature, and not the summary in the guarantees, the help text or the OpenAPI document.

**Fix.** Each pair was compared with the code by reading. No test compares prose.

| Verdict | Pairs |
|---|---|
| The stronger statement is true, and the other is corrected | A write that gets 503 is never applied: the usage page meant 504. Exports keep the schema. HAProxy repeats and routes `search`. Imports retry 502. The full-size `wake` had empty caches |
| The code now keeps the stronger one | `RequestError` means not applied (M1). An expired record never returns (J1). The listing of keys takes `limit` |
| Both are true, and one now states its condition | The election after an exit. Bytes per row, of the views or of the whole cache. 503 at `/healthcheck` on open connections. Equal distances before rounding. The limits of an application key. `x-logvec-cache` |
| A feature implies the exception, which the summary now names | Expiry reads wall clocks. A transaction's token reads earlier records. A transaction can get 412 after any flush, so also after a move. A restore from the bin finishes after its 504. A restored cluster keeps later revocations. A start after an upgrade or a majority's restart needs the store. Receipts are in the cache directory. A paused export restarts. The exceptions of `--purge-age`. An expiry and a feed need a commit |
| The promise holds, and [is restored](../decisions/exceptions-since-7af6b8b.md) | A machine that is suspended with its monotonic clock. A lagging follower's WAL |
| An open bug, which the README lists. Naming it in the manual is not a fix | A lost pool server (Q15). A tenant's large scans (E22). An election with full disks (B17). Late expiry after a clock step (J19). A read-only key's first text search builds an index (R11) |
