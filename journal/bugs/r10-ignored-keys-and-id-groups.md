# R10 and A1: a write ignored its idempotency key, and `#id` formed one group

**Found by** independent tests of forks and of searches, by a model.

**Symptom.** `fork` accepted an `Idempotency-Key`. Its repetition got 409, and `cancel` answered `applied: false` for a fork that existed. The other catalog routes ignored the header too.
A search with `#id` in `group_by` returned one record of 16.

**Cause.** The header was parsed for every POST with a collection ID, and skipped for the rest, whatever the handler did with it. `#id` was missing from the keys that a grouping refuses, so it counted as an absent metadata key.

**Fix.** One list names the routes that take a key, and every other write gets 400 with it. `#id` gets 400 in both lists of a grouping, as in a count.

**What remains.** Catalog routes still cannot be protected against a late attempt (A1), and some requests within the limits always get 429 (R10). Those need more processor time than their deadline has, so only faster searches or a longer deadline can help.

**Tests.** `TestNoWriteIgnoresAnIdempotencyKey` enumerates the routes. `TestGroupingRefusesTheID`.

**Cost.** A client or proxy that adds the header to every write must stop that for the catalog routes.
