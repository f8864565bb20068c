# F32: an export kept the deleted data of other tenants

**Found by** an independent test of the operator's tools, `export_holds_deleted_data_of_other_tenants.py`. While an export waited on a pipe, another
tenant's deleted object stayed beyond `--purge-age`.

**Cause.** A hold covers a whole shard, and the export kept it until its last record, because it fetched segments on demand.

**Fix.** It downloads all segments first, for which `TMPDIR` already needed room, and then releases the hold.

**Test.** `TestOpenSnapshotNeedsAndHoldsNoObject`.

**Cost.** The first record follows the whole download. A block that fails its checksum afterwards can be fetched again only if its object still exists.

**What remained.** An export that was killed with SIGKILL during the download held the shard until `--timeout`. A hold for one collection would change
what replicas delete, and make them diverge in a rolling upgrade.

## Follow-up

Found by an independent test of this fix.

In `export_hold_has_wrong_duration.py --case corrupt`, one corrupt response and a deletion failed an export. Each segment is now verified, and if
necessary downloaded again, before the hold is released. That costs one more checksum pass, with a buffer of up to 32 MiB per segment.
`TestOpenSnapshotNeedsAndHoldsNoObject` now has such a response.

## A killed export

`--case killed` and `killed_export_keeps_deleted_data.py` showed what remained: nothing told the cluster that the export had ended.

An export now renews a lease every second, and the leader drops its entry after an eighth of `--purge-age` without a renewal. Renewals are reads, and the
entry is marked in the fraction of its deadline, so `Apply` is unchanged. A lease had been rejected because it also ends the hold of a paused export. By default
that now takes 3 hours, and an export that fails after losing its hold starts again, up to twice. Watching the connection was rejected, because it
would miss a lost machine, or a kill during an election.

Tests: `TestSilentExportLosesItsHoldAndStartsAgain` failed before. `TestRunningExportRenewsItsLease` covers the renewals.

The cost is one read per second and export. An export that pauses beyond its lease fails if its collection is deleted meanwhile. A leader or an export of an
earlier release still waits for `--timeout`. One in 1,000 deadlines of a command from `49a45f1` or `e462288` has the mark by chance, and must finish within one lease.

## A pause during a download

An independent test of the lease paused exports for 15 s during a GET (`paused_export_fails_during_download.py`). They failed when they resumed, as in `e462288`:
the pause had used the request's retry budget of 10 s, so its first failure was final.

The first attempt that lasts twice its stall timeout no longer counts against that budget, for any request to the object store. `TestPausedAttemptIsRepeatedOnce` failed before.

The cost is that a request which keeps failing after a slow attempt retries for up to 10 s more, within its caller's deadline. A second pause during the same request still fails it.
Exempting every such attempt was rejected, because a slow response that always breaks would be repeated without end.
