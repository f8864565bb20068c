# A42: an accepted rollback damages the backups of the discarded history (open)

**Found by** an independent test of operator tools, as a suspicion. `accepted_rollback_damages_backup.py` confirms it on real processes.

**Symptom.** All log disks return to copies from before a verified backup. The operator deletes `commits/` to accept the loss. The backup is intact
after the start, and is then damaged within seconds. Each case failed in its one run, and passed with `--control`.

**Cause.** Everything that protects a backup is replicated state, and is rolled back too.

| Case | Rolled-back state | Effect |
|---|---|---|
| `overwrite` | `jobTable.nextEpoch` | The first flush overwrites a segment of the backup |
| `deletion` | The backup's holds | A segment from before the copy is deleted with its collection |
| `manifest` | `registry.LastID` | The next backup replaces the manifest |

**Designs that were rejected by reading.** None was implemented.

- Epochs from the wall clock, as in a restore, end the overwrites. But `queueOrphans` then accepts all blobs of the discarded history, so the sweep deletes them.
- A conditional upload fails the job, whose revocation deletes the epoch's prefix.
- Skipping backup IDs makes `isDropped` true for them, so `sweepStore` deletes those backups.

**What a fix needs.** Before any job or sweep, the registry must adopt the stored manifests above `LastID`. Each shard must adopt their blobs and holds,
and skip their epochs. Those are new commands in `Apply` of two machines, which replicas of both releases would reject in a rolling upgrade.
There was no time to test that. Until then, docs/log.md tells the operator to restore the backup first, which copies its segments.
