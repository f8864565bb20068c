# M30 and M31: an import restored deleted records after an outage, or with `--skip-existing`

**Found by** an independent test of the import, by a model. `7af6b8b` has both.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| M30 | A response was lost, and the import's network stayed down for longer than `--idempotency-age`. The application deleted the 100 records meanwhile. They returned, with exit status 0 | The import renewed its issue time after every 412. That status says that no attempt can follow, not that none was applied | A 412 after an unknown outcome stops the import, as it does the Python package |
| M31 | With `--skip-existing` and without `--merge`, a repeated ID restored a record that the application had deleted | That flag bypassed [M11's fix](m11-repeated-import.md) | Its adds are transactions too. After another client's write, new IDs get a plain `add`, and a repeated ID stops the import |

One issue time served until it expired, so M30's fix alone would let a short outage at that moment stop an import. A write now renews an issue time that is older than 10 s.

**Rejected.** Refusing `--skip-existing` without `--merge` would break imports into new collections, and `--merge` still restores deleted records.

**Tests.** `TestWriteIsNotRepeatedOnceItsOutcomeIsForgotten` fails without either part of its fix, and `TestSkippingImportDoesNotRestoreADeletedRecord` without its own. On real processes, the records now stay deleted in both cases.

**Cost.** After such an outage, the import fails even if no client has written. It makes one more request per 10 s.
