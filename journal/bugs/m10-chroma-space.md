# M10: a cosine collection of Chroma 0.x was copied as `l2`

**Found by** an independent test of imports and migrations, by a model.

**Symptom.** The copy was reported as equal, and returned other neighbors than Chroma. With `hnsw:space` still in the metadata, it failed instead.

**Cause.** The copy trusted `configuration_json`, in which Chroma 1.5.9 reports `l2` for every collection of an earlier major release.

**Fix.** If Chroma reports `l2` or no space, the copy queries it with a stored vector at up to three lengths, and keeps the functions that explain all returned distances (`chroma_space.go`).
If that leaves none, or several while the metadata contradicts the configuration, it asks for the collection to be created in logvec first.

**Rejected.** Preferring the metadata: `modify` drops the key, and an `l2` collection can have `hnsw:space=cosine`. One query length: cosine equals ip where the product of the lengths is 1.

**Empty collections.** One that has lost the key still became `l2`. Chroma 1.5.9 describes an empty cosine collection of 0.6.3, after `modify`, exactly as a new `l2` collection with the same metadata, so its space cannot be read.
It can be recognized as doubtful: `modify` leaves other metadata, and 0.x stores no embedding function. The copy now asks for such a collection to be created first. That also affects an empty `l2` collection with metadata and without a function.

**Test.** `TestMigrationMeasuresTheSpaceThatChromaReportsAsL2`.

**Cost.** One get and up to three queries per `l2` collection.
