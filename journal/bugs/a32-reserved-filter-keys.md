# A32: a delete by `chroma:document` removed every record

**Found by** an independent test of the clients, as a lead.

**Symptom.** A delete with `{"chroma:document": {"$ne": "x"}}` removed every record. Chroma 1.5.9 keeps the record whose document is `x`.

**Cause.** Chroma stores the document under that metadata key. logvec refused the prefix `chroma:` only in writes, so no record had the key,
and `$ne` matches a record that lacks its key.

**Fix.** Filters refuse the prefix with 400 too. The log holds filters in binary form, so no entry changes its meaning.

**Tests.** `TestFilterOnReservedKeyDeletesNothing` fails without the fix.

**Cost.** Such a filter used to match all records or none, and now fails.

**Rejected.** Comparing the document would need a new filter operator in the log, which earlier releases cannot evaluate.
