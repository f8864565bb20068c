# F26: `*` was not the only database for a key of `default_tenant`

**Found by** an independent test of the clients (`wildcard_database_of_default_tenant.py`).

**Symptom.** After `default_tenant` replaced `default_database`, paths with `*` got 404.

**Cause.** `selectDefaultDatabase` tested the tenant's name, and not whether the key was the admin key.

**Fix.** A key of `default_tenant` gets its only database. With several it gets `default_database`, as before.

**Tests.** `TestWildcardIsTheOnlyDatabaseForAKeyOfTheDefaultTenant` fails without the fix.

**Cost.** Such a request takes one more catalog read, as it does for other tenants.

**Follow-up.** An independent test found a regression (`wildcard_of_default_tenant_needs_catalog.py`): that read made healthy collections depend on
the catalog's cell. The gateway now first asks the collection's own shard whether it is in `default_database`, and lists databases only otherwise.
`TestWildcardNeedsNoCatalogForACollectionOfTheDefaultDatabase` fails without this.
