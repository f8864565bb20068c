# M20: `modify` of a `spann` collection raised, and errors omitted their cause

**Found by** independent tests of the documents and of the assumed standards, by models.

| Symptom | Cause and fix | Test |
|---|---|---|
| chromadb raised an error after it had applied `modify` with `spann` | It updates its copy of the schema, which had only `hnsw`. The catalog now keeps the index's name of the creation, which every release reads, and such a schema has both | `TestSchemaOfASPANNCollectionHasBothIndexes`, `python_modify_of_spann_collection_raises.py` |
| Plain HTTP to a TLS port got no answer | It gets 400 with the cause | `TestTLS` |
| The errors of a private authority and of a missing key had no usable remedy | They name `SSL_CERT_FILE` and `LOGVEC_KEY` | `TestImportNamesTheVariableThatItLacks` |
| An interrupted `cluster add` reported a lost quorum | That was the error of its interrupted read, which it now omits | `TestInterruptedWaitReportsNoLostQuorum` |
| `bench` repeated a redirected request for minutes | A redirect ends it | `TestLoadGeneratorsFailBehindAFrontEnd` |
| The listing of keys refused the documented `limit` (R11) | It is ordered by name, and takes `limit` and `offset` | `TestKeysAreListedInPagesByName` |

**Rejected.** Both indexes in every schema: Chroma refuses such a schema for a creation.

**Limits.** A collection that an earlier release created, or a restore of its tenant, has only `hnsw`. Use that name in `modify`.

**Cost.** None.

An independent test of the `spann` fix, by a model, found two more cases. After `modify`, chromadb's copy of the schema has a setting beside the empty `hnsw`, and a creation with it got 400.
A schema is now ambiguous only if both indexes have settings (`TestSchemaMayHaveSettingsInOnlyOneOfItsIndexes`). The other case is below.

## The status page, and copies of a `spann` collection

| Symptom | Cause and fix | Test, which fails without the fix |
|---|---|---|
| The status page stayed green while the object store was paused | It had no source for the store's state. It now reads the identity record of each endpoint, within the page's 2 s | `TestStatusPageReportsAPausedObjectStore`, which replaces a script that passed 3 of 3 runs |
| `modify` with `spann` raised for an imported collection | An export and a copy from Chroma dropped the name. The export's settings now have `is_spann` | `TestCopiesKeepTheNameOfTheIndex` |
| It raised at every attempt for a collection without that name | An update that uses the name now stores it, so a client that reads the collection again succeeds | `TestUpdateThatNamesSPANNAddsThatIndexToTheSchema` |

**Cost.** One GET per endpoint for each load of the page. An earlier release refuses an export with `is_spann`.

**Open.** The first such `modify` still raises (`python_modify_of_spann_collection_raises.py --created-as-hnsw`). The client checks only its own copy of the schema, and earlier releases
stored nothing that distinguishes these collections. A 400 before the change would make the error true, but would break the clients for which that request works.
