# F32: an export kept the deleted data of other tenants

**Found by** an independent test of the operator's tools, `export_holds_deleted_data_of_other_tenants.py`. While an export waited on a pipe, another
tenant's deleted object stayed beyond `--purge-age`.

**Cause.** A hold covers a whole shard, and the export kept it until its last record, because it fetched segments on demand.

**Fix.** It downloads all segments first, for which `TMPDIR` already needed room, and then releases the hold.

**Test.** `TestOpenSnapshotNeedsAndHoldsNoObject`.

**Cost.** The first record follows the whole download. A block that fails its checksum afterwards can be fetched again only if its object still exists.

**What remains.** An export that is killed with SIGKILL during the download holds the shard until `--timeout`. A hold for one collection would change
what replicas delete, and make them diverge in a rolling upgrade.

## Follow-up

Found by an independent test of this fix.

In `export_hold_has_wrong_duration.py --case corrupt`, one corrupt response and a deletion failed an export. Each segment is now verified, and if
necessary downloaded again, before the hold is released. That costs one more checksum pass, with a buffer of up to 32 MiB per segment.
`TestOpenSnapshotNeedsAndHoldsNoObject` now has such a response.

`--case killed` shows what remains. A short lease was rejected, because it would also end the hold of a paused export.
