# R10 and A1: a write ignored its idempotency key, and `#id` formed one group

**Found by** independent tests of forks and of searches, by a model.

**Symptom.** `fork` accepted an `Idempotency-Key`. Its repetition got 409, and `cancel` answered `applied: false` for a fork that existed. The other catalog routes ignored the header too.
A search with `#id` in `group_by` returned one record of 16.

**Cause.** The header was parsed for every POST with a collection ID, and skipped for the rest, whatever the handler did with it. `#id` was missing from the keys that a grouping refuses, so it counted as an absent metadata key.

**Fix.** One list names the routes that take a key, and every other write gets 400 with it. `#id` gets 400 in both lists of a grouping, as in a count.

**What remains.** Catalog routes still cannot be protected against a late attempt (A1), and some requests within the limits always get 429 (R10). Those need more processor time than their deadline has, so only faster searches or a longer deadline can help.

**Tests.** `TestNoWriteIgnoresAnIdempotencyKey` enumerates the routes. `TestGroupingRefusesTheID`.

**Cost.** A client or proxy that adds the header to every write must stop that for the catalog routes.

## Tried: a longer deadline

With `RequestTimeout` at 60 s, both attempts of `many_query_vectors_always_get_429.py` got 200, after 29 s on average. So only the deadline stops that query. The change was not kept:

- The retention of deduplicated commands, the tracking of conditional writes and the fences of histories and expiries derive from that constant, and some are part of `Apply`.
- No fixed value suffices, because the time grows with the row count, and the shipped HAProxy ends a request after 60 s.
- A gateway could instead give each group of vectors its own deadline. The groups would then read different snapshots, and the request would outlast a shutdown. That was not built.
