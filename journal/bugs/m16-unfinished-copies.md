# M16: copies from Chroma never finished, and some exports could not be imported

**Found by** an independent test of imports and migrations, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A copy or an import failed, or got another space or `ef_search` | A creation reads `hnsw:*` metadata as its configuration, and a change only stores it | The importer runs the gateway's parser on its request. If those keys would fail it or change the configuration, a second request sets them (`creation.go`) |
| A copy stopped beside deletes | Chroma answers 500 for a record that is being deleted | A read has four attempts, and then its IDs are halved |
| Its repetition wrote nothing | A record that only logvec had was an error before any write | With `--merge`, that error follows the copy of the others |
| A copy into a collection with a TTL rewrote every record in each pass | The TTL added an expiry time | Copied records are exempt |
| So did a record whose `logvec:expires_at` had passed | Only logvec drops it | It is sent, and its absence is no difference |
| A deletion in Chroma could make the copy skip another collection | The listing pages by offset | It is repeated until it finds no further collection, at most four times |
| Collection metadata of 300,000 `<` exceeded the request's limit | `json.Marshal` escapes it | The request has no such escapes |

**Rejected.** Disregarding the expiry time in the comparison would report records as equal that are permanent in Chroma and expire in logvec.
Always setting the metadata by a second request would change an existing collection, because `get_or_create` does not say whether it has created one.
The second request is sent only to a collection that never had a record and has exactly the first request's metadata.

**What remains.** A key that logvec does not accept, such as `chroma:x` in a collection's metadata or `$x` in a record's, stops that collection with an error that names it.

**Tests.** `TestCreationKeepsMetadataThatContradictsTheConfiguration`, `TestMigrationRepeatsAndSplitsReadsAfterStatus500`, `TestMigrationIntoACollectionWithATTLKeepsRecordsPermanent`,
`TestListingSkipsNoCollectionBesideADeletion`, `TestMigrationOfReservedKeysFinishesOrNamesTheRecord`.

**Cost.** Chroma's collections are listed twice. `hnsw:space` is rewritten to the real space where no request could store it.
