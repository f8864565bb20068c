# K47: a listed deletion matched another tenant with a reissued incarnation

**Found by** an independent test of tenants and rollbacks, by a model. No release has the list.

**Symptom.** Tenants were created at cluster version 0, and deleted after the finalization. The disk returned to before their creation.
Other tenants, created while the current binary started or under `7af6b8b`, then moved to the recycle bin with their records.

**Cause.** [The list](k8-rollback-revives-revoked-keys.md) names a tenant by its incarnation. Below `StateValidation` that is a version of the system shard, and below `Histories` a rollback issues it again.

## Fix

The deletion of a lineage that is not random applies only if the list also has a *proof*. That is the lineage ID combined with a random value, which the deleted tenant and the returned one must share:

| Value | Covers |
|---|---|
| A finalization ID, which the first application of the list stores | Every copy from after that finalization. Later incarnations are random, so those copies agree on all others |
| A key of the tenant | Copies from before the finalization, and backups |

Without a proof the tenant stays live and keeps its keys. The entry stays listed, so it still applies after a return to the other disks.

| Rejected, by reasoning | Why |
|---|---|
| Delay creations until the list is applied | `7af6b8b` would not wait |
| Compare the name too | A client that repeats its lost creations in order gets the same name and incarnation |
| Trust the incarnations that follow a skip of versions | They are unique only while the clocks are right |
| Delete only random incarnations | That excludes every tenant of an upgraded cluster, permanently |

**Tests.** The three cases of `TestListedDeletionMatchesNoReissuedIncarnation` fail without the fix. `TestDeletionOfAnUnfinalizedIncarnationSurvivesARollback` covers both proofs.

**Cost.** The deletion of a tenant from before the finalization adds 12 bytes to the list, and 12 for each key.

## What remains

`TestKnownIssueListCannotIdentifyATenantOfAnUnfinalizedCopy` shows both cases.

- A copy from before the finalization returns a deleted tenant that shares no key with its state at the deletion. It stays live, with those of the copy's keys that the list lacks. The copy has no random value that identifies it.
- A listed suspension still matches a reissued incarnation, and by reading so does a resumption. A proof for those would end real suspensions of tenants without a common key.

**No complete fix exists.** A tenant of `52382ff` has a name, a counter as its incarnation, and keys. A client that repeats its lost creation after a rollback gets the same name and incarnation, and other keys.
Such a tenant equals the copy of the listed one whose keys have all been replaced since. The list must delete or suspend the second and not the first, so any rule is wrong for one of them.
The state of `7af6b8b` does not say at which cluster version an incarnation was issued, so its copies are as ambiguous. In both remaining cases the present rule keeps the data live, and one request corrects the result.

| Would narrow it, and was rejected by reasoning | Why |
|---|---|
| The name as a proof of a suspension | It fails for the repeated creation, which is the likely one, and an undelete under another name would escape a real suspension |
| The random IDs of the tenant's databases as a proof of a deletion | The system shard serves no key until it has applied the list, and would then also wait for every catalog |
