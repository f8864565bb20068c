# M27: an import without `--merge` is bounded by the query node's caches (open)

**Found by** an independent test of [M11's fix](m11-repeated-import.md), by a model.

**Symptom.** With a disk cache of 64 MiB, an import of 1.5 million records failed after a million, and took 12 s with `--merge`. With a query cache of 64 MiB, 3 million took 189 s instead of 22 s; with 1 GiB, 29 s instead of 26 s. Each figure is one run on shared cores.

**Cause.** A query node looks up each ID of a conditional write. Plain upserts need only the log.

**Why M11's fix stays.** Without it, an import overwrites concurrent writes with exit status 0. This bug is an error or a delay, and `--merge` avoids it.

**Not attempted.** The import now knows its sent IDs, so it could `add` the new ones without a lookup. It would then need another way to report a record that the `add` has skipped.

**Test.** `first_import_depends_on_query_cache.py`, expected to fail.
