# Scopes of API keys

A key could do everything in its tenant, including the deletion of a database, and never expired. These choices were reasoned, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| How a key names a collection | By ID. Record routes have the ID in their path, so the check compares 16 bytes | By name. Each record request would read the catalog, which may be in another cell, and a swap would move the key to other data |
| How it follows an undelete, which changes the ID | Another ID in the same hash slot is compared by the collection's first ID, which the catalog stores and the gateway caches | Rewriting the keys at an undelete, which would join the catalog and the system shard in one more protocol |
| How a key names a database | By name, which every path has, and which the data shard compares with the collection's | By ID, which needs the same read |
| Which routes a scope has | The path's pattern decides, with a list of exceptions. A new route outside a database is closed to restricted keys | A check in each handler, where an omission grants access |
| Whether a collection's key can rename or fork it | No. It could take the name that another user's `get_or_create` is about to use | |

## Earlier binaries

The cluster version alone does not protect a scope. A query node of an earlier release that still reaches the system shard copies all
tenants, and its CBOR decoder drops unknown fields, so it would give a scoped key the whole tenant. A restricted secret therefore starts with `lvr_`,
which those releases refuse as malformed. Such a node could still rotate the key to an `lv_` secret, so Apply refuses a rotation that does
not repeat the restrictions. It does ignore a suspension for keys without restrictions.
