# K26: the restore for a downgrade ended suspensions

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A backup of `52382ff` was restored after a tenant's suspension, and that release started on it. The tenant's key read its records. With the new binary, `tenant resume` got 501 instead.

**Cause.** The restore wrote `IsSuspended` into a checkpoint below `KeyRestrictions`, whose binaries ignore that field.

**Fix.** For such a backup the restore removes the keys of suspended tenants, and counts them among the omitted ones. The restore adds no other field to the tenants.

**Test:** `TestRestoreOfABackupWithoutSuspensionsOmitsTheKeysOfSuspendedTenants`. **Cost.** Those tenants need new keys.
