# Journal

Each file records one design decision, bug or measurement, with the options that lost and their figures. It describes the code at the time of writing;
[the manual](../README.md#documentation) describes the current code.

## Backup, import and export

- Decision: [Backups: what is kept, and how a restore starts](decisions/backup.md)
- Decision: [The restore of one tenant](decisions/tenant-restore.md)
- Decision: [The store's start check, and restores that resume](decisions/store-contract-and-resumed-restores.md)
- Decision: [An import keeps or names everything in a file](decisions/import-completeness.md)
- Decision: [Import and export](decisions/import-export.md)
- Bug: [A9: a Parquet import stored other values than the file has](bugs/a9-import-changes-values.md)
- Bug: [A10: a wall-clock step deleted backups and stopped the schedule](bugs/a10-wall-clock-deletes-backups.md)
- Bug: [A15: a restore re-created deleted collections without a name](bugs/a15-restored-deleted-collections.md)
- Bug: [A18: overlapping exports published a corrupt file](bugs/a18-overlapping-exports.md)
- Bug: [A38: with reordered endpoints, `restore --backup latest` restored an older backup](bugs/a38-restore-with-reordered-endpoints.md)
- Bug: [An accepted loss discarded undeleted data](bugs/accepted-loss-discards-undeleted-data.md)
- Bug: [A42: an accepted rollback damages the backups of the discarded history](bugs/a42-accepted-rollback-damages-backups.md)
- Bug: [A query node accepted a revoked key after a rollback](bugs/tenant-cache-after-rollback.md)
- Bug: [A rolled-back catalog reissued intent sequences](bugs/reissued-intent-sequences.md)
- Bug: [A reused name revealed an unfinished deletion](bugs/reused-name-reveals-deletion.md)
- Bug: [K25: a leader without the object store recorded no revocation](bugs/k25-leader-without-store-records-no-revocation.md)
- Bug: [K26: the restore for a downgrade ended suspensions](bugs/k26-downgrade-ends-suspensions.md)
- Bug: [J14: nodes took keys in plain HTTP on any address](bugs/j14-keys-in-plain-http.md)
- Bug: [J21: a fork had old settings and newer records](bugs/j21-fork-has-old-settings.md)
- Bug: [J22: the listing of a large recycle bin showed no single state](bugs/j22-bin-listing-mixes-states.md)
- Bug: [K8 and K9: a rollback revived revoked keys, and a restore dropped valid ones](bugs/k8-rollback-revives-revoked-keys.md)
- Bug: [K44: the reconciliation aborted a waiting undelete](bugs/k44-reconciliation-aborts-waiting-undelete.md)
- Bug: [K47: a listed deletion matched a reissued incarnation](bugs/k47-listed-deletion-matches-reissued-incarnation.md)
- Bug: [K58: an earlier listed deletion removed an undeleted tenant's keys](bugs/k58-earlier-listed-deletion-removes-undeleted-keys.md)
- Bug: [J12: a paused query node accepted a revoked key](bugs/j12-paused-node-accepts-revoked-key.md)
- Bug: [J13: a node whose clock was behind accepted an expired key](bugs/j13-slow-clock-accepts-expired-key.md)
- Bug: [K10: a new tenant got a lost tenant's databases](bugs/k10-reissued-tenant-incarnations.md)
- Bug: [K13: creations and undeletes were lost after a clock had been ahead](bugs/k13-reissued-sequences-after-wrong-clock.md)
- Bug: [K14: an undelete that spanned an accepted loss purged the only copy](bugs/k14-undelete-spans-accepted-loss.md)
- Bug: [J20: a read found a collection whose deletion an earlier answer had implied](bugs/j20-quota-reveals-deletion.md)
- Bug: [Three intermittent tests of the log](bugs/three-intermittent-log-tests.md)
- Bug: [B9: one faulty log node stopped all backups](bugs/b9-backups-stop-on-one-node.md)
- Bug: [B32: a backup failed if the previous one expired meanwhile](bugs/b32-backup-base-expires.md)
- Bug: [F4: an export to a closed pipe left its hold and a copy of the data](bugs/f4-export-to-closed-pipe.md)
- Bug: [F6: import refused logvec's own export of a merged record](bugs/f6-import-of-merged-record.md)
- Bug: [F7: backups and exports stopped at 1,024 retained backups](bugs/f7-backup-limit.md)
- Bug: [F8: a late PUT marked a finished restore as incomplete](bugs/f8-late-put-undoes-restore.md)
- Bug: [F11: deleting the collection, or `backup delete`, failed a running export](bugs/f11-export-fails-on-deletion.md)
- Bug: [F12: a restore failed on a read-only source](bugs/f12-read-only-source.md)
- Bug: [F13: Parquet files that pyarrow and logvec could not exchange](bugs/f13-parquet-interoperability.md)
- Bug: [F32: an export kept the deleted data of other tenants](bugs/f32-export-holds-shard.md)
- Bug: [F41: an export failed if its backlog took over 30 s to download](bugs/f41-export-of-backlog-on-slow-link.md)
- Bug: [F42: beside a paused query node, every batch of an import took 111 s](bugs/f42-import-waits-for-paused-node.md)
- Bug: [F43: a backup failed while a cell was added](bugs/f43-backup-beside-moving-shards.md)
- Bug: [F44: an export of a partitioned collection took 15 times its backlog in heap](bugs/f44-export-heap-per-partition.md)
- Bug: [F45: an import did not repeat its first request](bugs/f45-import-first-request.md)
- Bug: [K1: a restored cluster that shrank deleted live segments](bugs/k1-restored-cluster-deletes-live-blobs.md)
- Bug: [K3: a backup with frozen slots could not be restored](bugs/k3-backup-with-frozen-slots.md)
- Bug: [K19: a restored cluster kept a deleted tenant for as long as its source had run](bugs/k19-restored-cluster-keeps-deleted-tenant.md)
- Bug: [K20: `verify --backup` passed backups that could not be restored](bugs/k20-verify-omits-steps-of-the-restore.md)
- Bug: [`accept-loss` voided the evidence of the shards that it omitted](bugs/accept-loss-voids-other-shards.md)
- Bug: [K39: a resumption hid a rolled-back majority](bugs/k39-resumption-hides-rolled-back-majority.md)
- Bug: [K55: one full or stalled disk blocked a resumption](bugs/k55-faulty-disk-blocks-resumption.md)
- Bug: [K56: an unreadable commit record stopped shards before 16 restarts](bugs/k56-unreadable-record-stops-shards-early.md)
- Bug: [K57: a stalled leader's unsynced entries block a restarted majority](bugs/k57-stalled-leader-blocks-restarted-majority.md)
- Bug: [K45: `accept-loss` voided a commit record that it could not read](bugs/k45-unreadable-record-voids-omitted-shard.md)
- Bug: [K48: the receipt of a shard whose creation was lost stopped its successor](bugs/k48-receipt-of-lost-shard-stops-successor.md)
- Bug: [K49: a shard without a replica or a commit record blocks the recovery](bugs/k49-unrecorded-shard-blocks-recovery.md)
- Bug: [K50: the marker keeps the receipts of a shard that never had a slot](bugs/k50-marker-keeps-receipt-of-unused-shard.md)
- Bug: [K51: receipts are void until a history has a commit record](bugs/k51-receipts-void-until-first-record.md)
- Bug: [K64: the holder of a receipt answered reads without its write](bugs/k64-forwarded-read-lacks-receipt.md)
- Bug: [A restarted node reported a rollback that had not happened](bugs/false-rollback-report.md)
- Bug: [A node stopped for a rollback before it had uploaded the lost entry](bugs/lost-entry-upload.md)
- Bug: [K52: accept-loss creates a shard again whose replicas are on absent disks](bugs/k52-accept-loss-recreates-shard-of-absent-disks.md)
- Bug: [K53: accept-loss declares a shard lost that has moved to an unrecorded cell](bugs/k53-accept-loss-declares-moved-shard-lost.md)
- Bug: [K54: the system shard creates a forgotten shard again whose replicas are on absent disks](bugs/k54-system-shard-recreates-forgotten-shard.md)
- Bug: [K46: replica moves after a resumption hid a rolled-back majority](bugs/k46-moves-hide-rolled-back-majority.md)
- Bug: [K23: `accept-loss` omitted the cells without a seed](bugs/k23-accept-loss-omits-cells.md)
- Bug: [K24: a backup beside a swap restored a state that never existed](bugs/k24-backup-beside-swap.md)
- Bug: [K33: backups failed beside sustained writes](bugs/k33-backups-fail-beside-writes.md)
- Bug: [K34: `verify --backup` and `backup create` needed a writable `TMPDIR`](bugs/k34-verification-needs-tmpdir.md)
- Bug: [K27: a deleted backup was listed again after an accepted loss](bugs/k27-accepted-loss-lists-deleted-backup.md)
- Bug: [K28: flags of the object store were ignored without its endpoints](bugs/k28-store-flags-without-endpoints.md)
- Bug: [K30: `accept-loss` reported intact collections as lost](bugs/k30-unreconciled-collections-reported-as-lost.md)
- Bug: [K12: after an undetected rollback, a stale compactor overwrote a committed segment](bugs/k12-stale-compactor-after-rollback.md)
- Bug: [K41: each attempt of a deletion job left its upload probe](bugs/k41-leaked-upload-probe.md)
- Bug: [Q14: a killed backup or export stopped all slot moves](bugs/q14-killed-command-stops-slot-moves.md)
- Bug: [Q15: slices moved to pool nodes that were still slow](bugs/q15-slices-return-to-slow-nodes.md)
- Bug: [Q28: leaderships returned to a node behind a saturated link](bugs/q28-leadership-returns-to-saturated-link.md)
- Bug: [Q31: frequent flushes starved a merge that was handed over](bugs/q31-deltas-stay-unmerged.md)
- Bug: [Q16: a cell with two slow nodes kept its shards](bugs/q16-two-slow-nodes.md)
- Bug: [K29: after a lost finalization, a restore lowered the versions of the data shards](bugs/k29-restore-lowers-shard-versions.md)
- Bug: [M33: a reload of HAProxy failed requests](bugs/m33-haproxy-reload-fails-requests.md)
- Bug: [M34 and M35: the Python package and a copy from Chroma did not retry](bugs/m34-retries-end-early.md)
- Bug: [M6: after a redirect, a command reported success for nothing](bugs/m6-redirected-command-reports-success.md)
- Bug: [M8: an import dropped rows, and exited with 0](bugs/m8-import-drops-rows.md)
- Bug: [M9: an import misread values, and exited with 0](bugs/m9-import-misreads-values.md)
- Bug: [M10: a cosine collection of Chroma 0.x was copied as `l2`](bugs/m10-chroma-space.md)
- Bug: [M11: a repeated import undid later writes and deletes](bugs/m11-repeated-import.md)
- Bug: [Q18: a request's body was answered as the next request](bugs/q18-http-framing.md)
- Bug: [M26: an import misread null partitions, and dropped a pandas index](bugs/m26-parquet-fields-without-columns.md)
- Bug: [M27 and M28: an import without `--merge` needed the query node's caches, and stopped after an expiry](bugs/m27-conditional-import-needs-caches.md)
- Bug: [M30 and M31: an import restored deleted records after an outage, or with `--skip-existing`](bugs/m30-import-repeats-forgotten-write.md)
- Bug: [M16: copies from Chroma never finished, and some exports could not be imported](bugs/m16-unfinished-copies.md)
- Bug: [M17: ordinary files were refused, and `--dry-run` passed a file that failed](bugs/m17-refused-files.md)
- Bug: [K2: the restore of a tenant reported success without a collection's records](bugs/k2-tenant-restore-omits-collection.md)
- Bug: [K16: a resumed restore skipped records that a rollback had removed](bugs/k16-resumed-restore-skips-lost-records.md)
- Bug: [K17: a paused restore recreated a deleted collection](bugs/k17-paused-restore-recreates-collection.md)

## Compaction and segments

- Decision: [Backpressure for clients that never retry](decisions/backpressure.md)
- Decision: [The reasons to delay a write](decisions/write-admission.md)
- Decision: [Draining a bulk load](decisions/bulk-flushes.md)
- Decision: [Commit, fencing and log garbage collection](decisions/commit-and-fencing.md)
- Decision: [Where compaction runs](decisions/compaction-placement.md)
- Decision: [Removing deleted data and its tombstones](decisions/deleted-data.md)
- Decision: [When to merge](decisions/merge-policy.md)
- Decision: [When to merge a partition into one segment](decisions/consolidation.md)
- Decision: [Packs against one object per collection](decisions/packs.md)
- Decision: [Records that grow, and merges that copy](decisions/record-growth.md)
- Decision: [One segment format from 1 row to millions](decisions/segment-format.md)
- Decision: [One query plan, and searches on top of it](decisions/query-plan.md)
- Decision: [Exact BM25, and indexes for scanning filters](decisions/text-index.md)
- Decision: [One query over several collections](decisions/several-collections.md)
- Decision: [Record and segment format 2](decisions/segment-format-2.md)
- Decision: [The disk tier: scan first, and refine afterwards](decisions/disk-tier.md)
- Decision: [A covering index instead of a row order](decisions/covering-index.md)
- Decision: [The cost of a full scan beside its sign kernel](decisions/scan-kernels.md)
- Decision: [Copy, then verify: one reader for stored values](decisions/verified-reads.md)
- Measurement: [Mixed traffic on partitioned collections](measurements/mixed-traffic.md)
- Decision: [Immutable table versions](decisions/table-versions.md)
- Measurement: [Query latency during a bulk load, and at 20 million rows](measurements/bulk-load-latency.md)
- Measurement: [A bulk load on slow links](measurements/bulk-load-links.md)
- Bug: [A35: a compaction copied damage that appeared during its upload](bugs/a35-compaction-copies-damaged-cache.md)
- Bug: [B5: a server without the object store kept its flushes](bugs/b5-failing-compactor-keeps-jobs.md)
- Bug: [B29: a write below the backlog limit was refused until the idle merge](bugs/b29-blocked-write-small-backlog.md)
- Bug: [B36: a drain of more than five minutes never committed](bugs/b36-long-drain-never-commits.md)
- Bug: [B41: a stalled upload delayed small flushes](bugs/b41-stalled-upload-delays-small-flushes.md)
- Bug: [B44: one slow compactor stopped all writes](bugs/b44-slow-compactor-keeps-flushes.md)
- Bug: [B60: small flushes waited behind all medium ones](bugs/b60-small-flushes-wait-behind-medium-ones.md)
- Bug: [B64: a saturated link stopped medium flushes](bugs/b64-saturated-link-stops-medium-flushes.md)
- Bug: [A panic in a job ended each compactor in turn](bugs/compactor-job-panics.md)
- Bug: [E16: a flush without the disk cache held all updated rows in memory](bugs/e16-uncached-inherited-values.md)
- Bug: [Q30: uncached updates give another tenant's writes 429](bugs/q30-uncached-updates-block-other-tenants.md)
- Bug: [F1: a damaged segment kept its pack's deleted data](bugs/f1-damaged-segment-pins-pack.md)
- Bug: [F28: a few large deleted records stayed in the storage quota](bugs/f28-large-deleted-records.md)

## Filters and deletes

- Decision: [Conditional writes](decisions/conditional-writes.md)
- Decision: [Expiry as a logged delete](decisions/expiry.md)
- Bug: [J1: a write of an expired ID was lost, and a read returned an expired record](bugs/record-returned-after-expiry.md)
- Bug: [J2: an add beside a write of a past expiry time was lost](bugs/j2-add-beside-expired-write.md)
- Bug: [J3: a read returned a record that was written with a past expiry time](bugs/j3-read-beside-expired-write.md)
- Bug: [J26: an insertion after a past time in the same request was lost](bugs/j26-insertion-after-a-past-time.md)
- Bug: [J27: zero-padded vectors had topics with a recall of 0](bugs/j27-zero-padded-vectors.md)
- Bug: [J19: repeated steps of the clock delayed expiry without limit](bugs/j19-repeated-clock-steps.md)
- Bug: [K18: a restored collection listed its TTL and ignored it](bugs/k18-restored-collection-ignores-ttl.md)
- Bug: [R6: a transaction's add could not be exempted from the TTL](bugs/r6-transaction-add-without-ttl.md)
- Bug: [Q1: one expired record could stop all reads of a large collection](bugs/q1-expiry-scans-all-metadata.md)
- Bug: [Q11: expired records kept a tenant at its storage quota for 45 minutes](bugs/q11-expired-records-at-the-quota.md)
- Bug: [R1: a deletion during a pack's rewrite restarted the purge age](bugs/r1-rejected-output-restarts-purge-age.md)
- Bug: [R7: a change feed's cursor expired before its documented lag](bugs/r7-cursor-expires-early.md)
- Bug: [R8: requests to a collection with an expiry time waited for a timer](bugs/r8-expiry-waits-for-timers.md)
- Bug: [Q8: one tenant's forks retained the WAL, and another tenant's writes got 429](bugs/q8-forks-retain-the-wal.md)
- Bug: [Q12: after a power loss, one missing server of the system shard stops the other cells](bugs/q12-system-shard-stops-other-cells.md)
- Bug: [Q29: a commit and the feed of a collection in memory needed the object store](bugs/q29-earlier-tables-need-the-store.md)
- Bug: [Q9: a collection with an expiry time could not be read while writes failed](bugs/q9-expiry-stops-reads-without-commits.md)
- Decision: [The change feed](decisions/change-feed.md)
- Decision: [Delete by filter](decisions/delete-by-filter.md)
- Decision: [The order of filter terms](decisions/filter-planning.md)
- Decision: [Filter semantics](decisions/filter-semantics.md)
- Decision: [Filtering rows in memory](decisions/memtable-filters.md)
- Bug: [A6: patterns had another meaning than in Rust](bugs/a6-regex-read-as-text.md)
- Bug: [A32: a delete by `chroma:document` removed every record](bugs/a32-reserved-filter-keys.md)
- Bug: [B57: a client that only deleted got 429 without waiting](bugs/b57-deletes-refused-without-waiting.md)
- Bug: [B58: a filtered page of a partitioned collection got 429](bugs/b58-filtered-page-repeats-scan.md)
- Bug: [B61: deletes by filter failed beside a paced bulk load](bugs/b61-deletes-beside-paced-load.md)
- Bug: [B63: concurrent deletes by `$regex` deadlocked on their tenant's memory](bugs/b63-deletes-deadlock-on-memory.md)
- Bug: [B63: deletes with `limit` deadlocked on their own results](bugs/b63-limited-deletes-deadlock-on-results.md)
- Bug: [B63: the results of one group of deletes had no bound](bugs/b63-unbounded-groups-of-deletes.md)
- Bug: [Concurrent deletes by filter failed beside a bulk load, and exceeded the memory budget](bugs/concurrent-deletes-beside-bulk-load.md)
- Bug: [An empty ID in `get` or `delete` got 400](bugs/empty-id-in-a-selection.md)
- Bug: [F15: valid Rust patterns got 400](bugs/f15-refused-patterns.md)
- Bug: [F16: a conflicting delete with a limit blocked writes for a whole scan](bugs/f16-delete-with-limit-blocks-writes.md)

## HTTP API and catalog

- Decision: [logvec's own clients](decisions/clients.md)
- Bug: [J25: a collection had the dimension null beside its deletion](bugs/j25-null-dimension-beside-deletion.md)
- Decision: [Idempotency keys with a logical issue time](decisions/idempotency-keys.md)
- Decision: [The catalog and the tenant cache](decisions/catalog.md)
- Decision: [Which setting decides the distance function](decisions/collection-settings.md)
- Decision: [Deletions that got 504](decisions/deletion-locks.md)
- Decision: [Slot moves](decisions/slot-moves.md)
- Measurement: [Resharding: pacing and measured runs](measurements/resharding.md)
- Decision: [Creating a collection without the system shard](decisions/quota-copy.md)
- Bug: [A new shard got slots while it had two replicas](bugs/new-shard-with-two-replicas.md)
- Bug: [J8, J9: a slot move dropped idempotency keys, and revived expired issue times](bugs/j8-j9-move-keeps-expired-keys.md)
- Bug: [K15: after an accepted loss, keyed writes were dropped, applied twice, or applied after their 412](bugs/k15-key-generations-after-accepted-loss.md)
- Bug: [K21: `dimension` and `records_written` were wrong after an accepted loss](bugs/k21-dimension-and-usage-after-accepted-loss.md)
- Bug: [R2: an emptied shard kept the names of deleted tenants and databases](bugs/r2-emptied-shard-keeps-names.md)
- Bug: [R3: a drain put a majority of every shard into one zone](bugs/r3-drain-concentrates-replicas.md)
- Bug: [R4: `cluster reshard --automatic` always failed](bugs/r4-reshard-automatic.md)
- Decision: [Forks and the recycle bin](decisions/recycle-bin.md)
- Decision: [HTTP server and JSON codec](decisions/http-and-json.md)
- Decision: [Large writes and decoded requests](decisions/large-writes.md)
- Decision: [Garbage collection settings](decisions/runtime-settings.md)
- Measurement: [Timing every route, and requests above the limits](measurements/route-timings.md)
- Bug: [A1: an abandoned write brought a deleted record back](bugs/a1-abandoned-writes.md)
- Bug: [A5: integers outside int64 were rounded](bugs/a5-rounded-integers.md)
- Bug: [A8: a revoked key deleted records by sending its body late](bugs/a8-late-body.md)
- Bug: [A28: a large listing starved, or showed a state that never existed](bugs/a28-listing-snapshot.md)
- Bug: [A30: deleting the name `..` deleted its parent](bugs/a30-shortened-deletion-paths.md)
- Bug: [A31: an update of the nil UUID changed another collection](bugs/a31-nil-uuid-update.md)
- Bug: [B54: collections of earlier releases needed their catalog after a restart](bugs/b54-old-collections-need-catalog.md)
- Bug: [B65: a failed creation stopped the listings of its database while disks were full](bugs/b65-failed-creation-stops-listings.md)
- Bug: [E11: one cell's outage failed the listings of other cells](bugs/e11-catalog-slots-per-shard.md)
- Bug: [F14: `schema=Schema()` got 400 with a cosine embedding function](bugs/f14-default-schema.md)
- Bug: [F20: the public port did not answer during the start](bugs/f20-public-port-at-start.md)
- Bug: [F23: one float tuning value broke the Rust client's listings](bugs/f23-float-tuning-values.md)
- Bug: [F24: a returned schema lost the embedding function](bugs/f24-schema-embedding-function.md)
- Bug: [F25: requests within the documented limits were refused](bugs/f25-requests-within-limits.md)
- Bug: [F26: `*` was not the only database for a key of `default_tenant`](bugs/f26-wildcard-database.md)
- Bug: [F27: `configuration: {embeddingFunction}` of the JavaScript client got 400](bugs/f27-javascript-embedding-function.md)
- Bug: [F30: the first byte restarted the timeout of a connection's first header](bugs/f30-first-header-timeout.md)
- Bug: [F31: pipelined requests over TLS were not paced](bugs/f31-tls-pipelining.md)
- Bug: [F47: the JavaScript client got 400 for most floats from 2^63 to 1e21](bugs/f47-javascript-large-floats.md)
- Bug: [N1: the first count after a large write timed out on a busy machine](bugs/n1-first-count-after-large-writes.md)
- Bug: [M24: a timed-out write of the Python package restored a deleted record](bugs/m24-package-write-arrives-late.md)
- Bug: [M25: the Python package stored stale sparse vectors and rounded integers](bugs/m25-package-changes-values.md)
- Bug: [M1: the Python package reported a conflict for an applied write](bugs/m1-python-conflict-for-applied-write.md)
- Bug: [M2: a Python transaction committed later values of its arguments](bugs/m2-python-transaction-later-values.md)
- Bug: [M3: the Python package stored new documents with old vectors](bugs/m3-python-old-vectors.md)
- Bug: [M4, M19: the change of the embedding model lost fields and locked out keys](bugs/m4-model-change-loses-fields.md)
- Bug: [M5: a second `swap_names` renamed the wrong collections](bugs/m5-second-swap-renames-other-collections.md)
- Bug: [R10 and A1: a write ignored its idempotency key, and `#id` formed one group](bugs/r10-ignored-keys-and-id-groups.md)

## Log and replication

- Decision: [Aligning the batches of a cell](decisions/aligned-batches.md)
- Decision: [At-most-once retries without clocks](decisions/deduplication.md)
- Decision: [Batching proposals and read barriers](decisions/log-batching.md)
- Decision: [Three million collections on a log node](decisions/many-collections-memory.md)
- Decision: [CPU per proposal and per read](decisions/raft-batching.md)
- Decision: [Elections in one round](decisions/raft-failover.md)
- Decision: [Alternatives to the read barrier, and the shard count](decisions/read-barrier-alternatives.md)
- Decision: [A restart rule that tolerates any rollback of a minority](decisions/restart-rule.md)
- Decision: [Rollbacks during an object-store outage](decisions/rollback-witnesses.md)
- Decision: [The start gate](decisions/start-gate.md)
- Decision: [A commit record before each acknowledgement](decisions/commit-record-sync.md)
- Decision: [Slow and unreachable leaders](decisions/slow-leaders.md)
- Decision: [Transport between nodes](decisions/transport.md)
- Decision: [The shared WAL, checkpoints and lost disks](decisions/wal-and-recovery.md)
- Bug: [A3: added servers founded a second log](bugs/a3-second-log.md)
- Bug: [A11: copies of log disks acted before they were refused](bugs/a11-disk-copies.md)
- Bug: [A14: later backups shared a damaged checkpoint](bugs/a14-shared-damaged-checkpoint.md)
- Bug: [A17: founders started empty on a restored destination](bugs/a17-founders-start-empty.md)
- Bug: [A19: former members revived an old configuration](bugs/a19-revived-configuration.md)
- Bug: [A20: a damaged last batch was taken for a torn write](bugs/a20-damaged-last-batch.md)
- Bug: [A22: nothing noticed damage on a running node](bugs/a22-latent-damage.md)
- Bug: [A24: a rolled-back majority lost writes with status 200](bugs/a24-rolled-back-majority.md)
- Bug: [A40: a server with a new disk was ready although a shard lacked its replica](bugs/a40-ready-without-moving-replica.md)
- Bug: [A43: two nodes with damaged checkpoints both discard their state](bugs/a43-two-damaged-checkpoints.md)
- Decision: [Dividing `multiraft.Replica`](decisions/replica-division.md)
- Decision: [A damaged checkpoint store no longer costs the log](decisions/checkpoint-repair.md)
- Bug: [B2: aborted snapshots filled a follower's disk](bugs/b2-aborted-snapshots.md)
- Bug: [B3: a removed replica retained the whole WAL](bugs/b3-removed-replica.md)
- Bug: [B4: a snapshot to a slow follower stopped all writes](bugs/b4-slow-snapshot.md)
- Bug: [B6: a blocked log line stopped a node's shards](bugs/b6-blocked-log-output.md)
- Bug: [B12: large log replies never arrived](bugs/b12-large-log-replies.md)
- Bug: [B14: a leader without new connections stopped its shards](bugs/b14-no-new-connections.md)
- Bug: [B15: nearly empty files exhausted the WAL budget](bugs/b15-empty-wal-files.md)
- Bug: [B16: a WAL that filled the disks never drained](bugs/b16-wal-fills-disk.md)
- Bug: [B17: with two full disks, leaders handed over to nobody](bugs/b17-handover-without-majority.md)
- Bug: [B18: a leader with a stalled disk kept its quiet shards](bugs/b18-stalled-leader.md)
- Bug: [B25: a read error at a start caused a crash loop](bugs/b25-read-error-at-start.md)
- Bug: [B37: a leader of `49a45f1` could not add a replica on an upgraded node](bugs/b37-replica-from-old-leader.md)
- Bug: [B45: the replacement of a dead log node stalled writes](bugs/b45-lagging-learner-promotion.md)
- Bug: [B50: a leader behind a saturated link kept its shards](bugs/b50-forced-handover.md)
- Bug: [B51: with 1,024 shards, leader discovery saturated idle servers](bugs/b51-probes-for-many-shards.md)
- Bug: [B53: the system shard kept returning to a slow node](bugs/b53-leadership-returns-to-distant-node.md)
- Bug: [B62: a leader that no placement map reaches keeps its shard](bugs/b62-distant-leader-keeps-shard.md)
- Bug: [F5: elections postponed an idle shard's flush, purge and first backup](bugs/f5-elections-postpone-timers.md)
- Bug: [F17: one stalled client made a server skip its handover](bugs/f17-stalled-client-skips-handover.md)
- Bug: [F22: compaction resumed 36 s after a silent outage](bugs/f22-late-resumption.md)
- Bug: [F40: unread commit records stop all deletions](bugs/f40-unread-commit-records-stop-deletions.md)
- Bug: [F46: a query node with a stalled cache disk does not exit](bugs/f46-stalled-disk-delays-exit.md)
- Bug: [J4: an internal retry applied a write twice](bugs/j4-retry-with-another-bucket.md)
- Bug: [J5: a restart after a failed fsync left a gap in the WAL](bugs/j5-restart-after-failed-fsync.md)
- Bug: [K31: returning two nodes to their disks in turn left shards unavailable](bugs/k31-disks-return-in-turn.md)
- Bug: [K36: `accept-loss` could not reach a waiting `logvec up`](bugs/k36-commands-miss-a-waiting-local-cluster.md)
- Bug: [K32: a rollback to before the finalization ended suspensions and deletions](bugs/k32-rollback-across-the-finalization.md)
- Bug: [K35: each new leader of a resumed cluster refused keys again](bugs/k35-new-leader-waits-for-the-list.md)
- Bug: [K37: a new tenant was charged for a lost tenant with its name](bugs/k37-lost-tenant-counts-for-its-name.md)
- Bug: [K42: a finalization failed a running `restore --tenant`](bugs/k42-finalization-fails-tenant-restore.md)
- Bug: [M32: `import --skip-existing` got 400 from nodes of `7af6b8b`](bugs/m32-skipping-import-on-the-previous-release.md)
- Bug: [K43: a late upload removed the keys of an undeleted tenant](bugs/k43-late-upload-removes-undeleted-keys.md)
- Bug: [Q24: one full disk of three failed writes for 0.3 s](bugs/q24-full-disk-fails-writes.md)
- Bug: [Q25: a commit without IDs listed the whole collection](bugs/q25-empty-commit-lists-collection.md)
- Bug: [J28: an interrupted fork could copy a paced write](bugs/j28-fork-copies-paced-write.md)
- Bug: [A stalled first fork blocked the other forks of its tenant](bugs/first-fork-blocks-fork-queue.md)
- Bug: [K4: two nodes discarded their latest disks after one start without them](bugs/k4-latest-disks-discarded.md)
- Bug: [K5: a flipped bit in Pebble's MANIFEST discarded an intact WAL](bugs/k5-damaged-manifest.md)
- Bug: [K6: another shard's snapshot deleted the last copies in the quarantine](bugs/k6-last-copy-in-quarantine.md)
- Bug: [K7: a failed rebuild made the checkpoints of intact shards invalid](bugs/k7-failed-rebuild.md)
- Bug: [K22: a rollback to before a replica's move stopped shards without a report](bugs/k22-rollback-before-a-move.md)
- Bug: [K11: a keyed retry was acknowledged without a commit record](bugs/k11-keyed-retry-without-commit-record.md)
- Bug: [A24: no commit record covered the first 3 s after a start](bugs/a24-writes-after-a-start.md)
- Bug: [A leader behind a narrow link handed over late, never, or with a second election](bugs/narrow-link-handover.md)

## Object store and disk cache

- Decision: [Filling and cleaning the disk cache](decisions/cache-fill.md)
- Decision: [Blobs, the S3 client and the disk cache](decisions/object-layout.md)
- Decision: [Faults of the object store and the disk cache](decisions/object-store-faults.md)
- Decision: [Pacing background transfers](decisions/transfer-pacing.md)
- Bug: [A13: a replica of the bucket was accepted](bugs/a13-bucket-replica.md)
- Bug: [A21: a bit that changed in a verified cache file was served, and compacted](bugs/a21-damage-after-verification.md)
- Bug: [A33: one corrupt response made a restore omit an intact collection](bugs/a33-corrupt-response-reported-as-damage.md)
- Bug: [A36: damage between a block's verification and its use lasted in a view](bugs/a36-damage-between-verification-and-use.md)
- Bug: [B8: an unreadable cache page ended a node, closed a view or blocked loads](bugs/b8-unreadable-cache-page.md)
- Bug: [B11: a saturated link to the object store stopped all flushes](bugs/b11-saturated-store.md)
- Bug: [B20: reads that fit the disk cache got 503](bugs/b20-full-disk-cache.md)
- Bug: [B21: a cache file that could not be opened was never fetched again](bugs/b21-unopenable-cache-file.md)
- Bug: [B23: dead pooled connections outlasted a store fault](bugs/b23-stale-store-connections.md)
- Bug: [B24: a node gave up its only complete copy during a store outage](bugs/b24-cached-collections-in-a-store-outage.md)
- Bug: [B31: slow DNS prevented every new connection](bugs/b31-slow-dns.md)
- Bug: [B35: a prefix that the store normalizes hid all backups](bugs/b35-normalized-prefix.md)
- Bug: [B40: the upload limit stayed at 2 after one outage](bugs/b40-upload-limit-after-outage.md)
- Bug: [B48: a split or a move gave up a complete view after a failed download](bugs/b48-failed-download-counted-as-loaded.md)
- Bug: [F2: one undeletable object stopped its shard's purge](bugs/f2-undeletable-object.md)
- Bug: [F3: orphans outlived the purge age](bugs/f3-hidden-versions-and-late-uploads.md)
- Bug: [F10: temporary credentials failed requests at their expiry](bugs/f10-expired-credentials.md)
- Bug: [F37: `logvec up` kept deleted records in the caches of its earlier mode](bugs/f37-unused-caches-of-up.md)
- Bug: [F39: a slow object store of `logvec up` was opened read-only](bugs/f39-read-only-store-after-slow-probe.md)
- Bug: [J6: a front end's redirect or page counted as the object store's answer](bugs/j6-front-end-response-counts-as-the-store.md)
- Bug: [Q13: renewed credentials of an AWS profile were never read](bugs/q13-renewed-profile-is-ignored.md)

## Placement and operations

- Decision: [Cells and the placement map](decisions/cells.md)
- Decision: [Cells of three or of nine](decisions/cell-size.md)
- Decision: [Spreading a lost or slow server's load](decisions/spreading-a-loss.md)
- Decision: [A node reports its own faults](decisions/node-faults.md)
- Decision: [Warm handovers](decisions/warm-handovers.md)
- Decision: [One attempt loop for reads](decisions/read-attempts.md)
- Decision: [Replacing a lost node in seconds](decisions/fast-replacement.md)
- Decision: [Catching up behind requests](decisions/catch-up.md)
- Decision: [Cluster identity](decisions/cluster-identity.md)
- Decision: [The cluster version](decisions/cluster-version.md)
- Decision: [Serving only at version 24 or later](decisions/version-floor.md)
- Decision: [Assigning large collections to a pool](decisions/large-collection-pool.md)
- Decision: [Large collections on a saturated object store](decisions/saturated-store.md)
- Decision: [Membership: heartbeats as soft state](decisions/membership.md)
- Decision: [Routing unmodified clients](decisions/routing.md)
- Decision: [Status page and deployment checks](decisions/status-page.md)
- Decision: [Background traffic of the system shard](decisions/uplink-tree.md)
- Measurement: [Cells on separate machines](measurements/cells-on-separate-machines.md)
- Bug: [A4: a node was ready without its replicas](bugs/a4-readiness.md)
- Bug: [A12: a copied `logvec up` directory destroyed its original](bugs/a12-copied-up-directory.md)
- Bug: [A16: a command acted on another cluster than `--data-dir` named](bugs/a16-command-uses-other-cluster.md)
- Bug: [A34: the system shard's replicas differed after an upgrade](bugs/a34-diverged-membership.md)
- Bug: [B7: a saturated pool node divided by zero](bugs/b7-division-by-zero-in-the-pool.md)
- Bug: [B10: the upgrade hung, or locked nodes out of their directories](bugs/b10-upgrade-identity.md)
- Bug: [B19: a cluster with changed addresses did not return from a restart](bugs/b19-changed-addresses.md)
- Bug: [B26: relieving slow nodes overloaded the others](bugs/b26-relief-overloads-receivers.md)
- Bug: [B27: a drain beside a destroyed node left shards with two voters](bugs/b27-drain-beside-dead-node.md)
- Bug: [B30: `logvec up` could not reopen its directory after a removal](bugs/b30-up-after-removal.md)
- Bug: [B42: founders did not find the system shard after a restart](bugs/b42-system-shard-outside-the-seeds.md)
- Bug: [B43: two added nodes did not find each other at new addresses](bugs/b43-moved-added-nodes.md)
- Bug: [B49: a drained node was never ready after a restart](bugs/b49-drained-node-never-ready.md)
- Bug: [C22: each leader change of the system shard restarted the replacement delay](bugs/c22-replacement-delay-restarts.md)
- Bug: [F9: the upgrade from `49a45f1` failed requests](bugs/f9-upgrade-failures.md)
- Bug: [F18: `cluster add` returned early, or never](bugs/f18-cluster-add-returns-early.md)
- Bug: [F19: a successor got other replicas than the dead node's](bugs/f19-early-successor.md)
- Bug: [F34: the source's nodes logged no error after a restore](bugs/f34-foreign-seeds.md)
- Bug: [F35 and N2: founders that never became ready, and failed starts of `logvec up`](bugs/f35-start-failures.md)
- Bug: [F38: a node without replicas kept deleted data in its quarantine](bugs/f38-quarantine-of-a-drained-node.md)
- Bug: [`cluster remove` refused a drained node after a leader change](bugs/remove-after-leader-change.md)
- Bug: [M7: HAProxy answered 400 for a write that was applied](bugs/m7-haproxy-answers-400-for-applied-write.md)
- Bug: [M12 and M21: HAProxy aborted at a change of the routing table, or kept a truncated one](bugs/m12-haproxy-aborts-on-table-update.md)
- Bug: [M13: HAProxy kept routing to an isolated query node](bugs/m13-isolated-node-stays-ready.md)
- Bug: [M14: one tenant's burst made HAProxy mark every node with TLS down](bugs/m14-handshakes-mark-nodes-down.md)
- Bug: [M18: `rollout.sh` ignored further log nodes](bugs/m18-rollout-ignores-statefulsets.md)
- Bug: [M20: `modify` of a `spann` collection raised, and errors omitted their cause](bugs/m20-errors-without-cause.md)
- Bug: [M15: HAProxy 3.3 and later could not reach nodes with TLS](bugs/m15-haproxy-3-3-refuses-tls-nodes.md)

## Queries and views

- Bug: [Q10: a slow search restarted at every flush](bugs/q10-search-restarts-at-every-flush.md)
- Bug: [R13: changes of the leader postponed the storage sample](bugs/r13-leader-changes-postpone-usage-samples.md)
- Bug: [R12: unselected metadata exceeded the limit of a result](bugs/r12-unselected-metadata-exceeds-result.md)
- Decision: [The tail of cold queries](decisions/cold-bursts.md)
- Decision: [Limiting cold loads](decisions/cold-loads.md)
- Decision: [A query node's memory budget](decisions/query-memory.md)
- Decision: [Partitioned queries and bulk loads](decisions/query-partitions.md)
- Decision: [Views: barriers, memory and prefetch](decisions/query-views.md)
- Decision: [The fold and the search of a small view](decisions/small-views.md)
- Decision: [A view that is not a prefix of the log](decisions/view-lineage.md)
- Measurement: [The latency of a partitioned query](measurements/partitioned-query-latency.md)
- Bug: [A23: a view kept a history that the log had lost](bugs/a23-view-after-log-rollback.md)
- Bug: [A29: a read by IDs returned records twice during a split](bugs/a29-duplicate-rows-in-a-split.md)
- Bug: [B13: a query node without the log or the store failed reads of healthy nodes](bugs/b13-query-node-without-log-or-store.md)
- Bug: [B22: one revoked job counted as a failure per partition](bugs/b22-failure-per-partition.md)
- Bug: [B28: a collection with 1,024 partitions stalled every shard](bugs/b28-many-partitions.md)
- Bug: [B33: a warm collection got 503 in a store outage once it became hot](bugs/b33-hot-collection-in-a-store-outage.md)
- Bug: [B34: a partitioned collection beyond the disk cache stopped answering small reads](bugs/b34-partitions-beyond-the-disk-cache.md)
- Bug: [B38: a query node with a slow link stalled other nodes' writes](bugs/b38-slow-query-node-stalls-writes.md)
- Bug: [B46: a read that needed more blocks than the disk cache holds always failed](bugs/b46-reads-beyond-disk-cache.md)
- Bug: [B47: a hot collection got 503 in a store outage on nodes with a stale view](bugs/b47-stale-view-of-hot-collection.md)
- Bug: [B55: a query with many vectors reached its deadline on uncached segments](bugs/b55-queries-with-many-vectors.md)
- Bug: [B56: reads waited for scans that exceed the disk cache](bugs/b56-reads-wait-for-scans.md)
- Bug: [B59: a forwarded batch query ran four times, and missed its deadline](bugs/b59-repeated-batch-queries.md)
- Bug: [B63 between nodes: forwarded reads deadlocked on their tenant's memory](bugs/b63-forwarded-reads-deadlock-on-memory.md)
- Bug: [Batch queries deadlocked on their tenant's memory](bugs/batch-queries-deadlock-on-memory.md)
- Bug: [Reads failed while their owner's disk was full](bugs/full-disk-owner-not-failed-over.md)
- Bug: [The hedge of a partitioned read repeated the whole read](bugs/hedges-of-partitioned-reads.md)
- Bug: [An earlier release's refusal of a pattern could win a hedge](bugs/hedges-to-earlier-releases.md)
- Bug: [A read got 503 if its three owners had just stopped](bugs/read-fails-on-three-stopped-owners.md)
- Bug: [A panic in one read ended each node that took it](bugs/recovered-panics.md)
- Bug: [Q17: updates of a grown record held three unreserved copies](bugs/q17-unreserved-metadata-copies.md)
- Bug: [One distant vector repeated a whole batch query](bugs/second-round-of-batch-queries.md)
- Bug: [J33: a forgotten query node lost updates after the finalization](bugs/j33-forgotten-node-keeps-its-routes.md)
- Bug: [J7: a version or a read token had two meanings](bugs/j7-version-with-two-meanings.md)
- Bug: [J10: a guessed read token returned deleted records](bugs/j10-guessed-read-token.md)
- Bug: [J15: after an upgrade, a cursor over `#written` skipped records](bugs/j15-write-offsets-differ-between-views.md)
- Bug: [J16: a feed page reported a live record as deleted](bugs/j16-feed-deletes-live-record.md)
- Bug: [J18: a commit without operations ignored its conflicts](bugs/j18-empty-commit-ignores-conflicts.md)
- Bug: [Q19: a disconnected client's reservation blocked its collection's writes](bugs/q19-abandoned-write-keeps-reservation.md)

## Tenants and overload

- Bug: [R5: the usage for billing omitted flushed records and absent IDs](bugs/r5-usage-omits-records.md)
- Bug: [R9: forks exceeded the storage quota, and removals were refused](bugs/r9-storage-quota.md)
- Decision: [Limits that span nodes: keys, request rate and connections](decisions/tenant-limits.md)
- Decision: [Scopes of API keys](decisions/key-scopes.md)
- Decision: [Usage for billing](decisions/usage.md)
- Decision: [Finding the top tenants](decisions/top-tenants.md)
- Decision: [Charging work to the tenant that causes it](decisions/tenant-scheduling.md)
- Decision: [One controller for admission and background work](decisions/load-controller.md)
- Decision: [Refuse only while the CPU is saturated](decisions/saturation.md)
- Decision: [The stages of a request](decisions/request-stages.md)
- Decision: [The tail near and above capacity](decisions/overload-tail.md)
- Decision: [One controller for background work](decisions/background-controller.md)
- Bug: [A7: a deleted tenant's key reached the next tenant of that name](bugs/a7-tenant-incarnations.md)
- Bug: [A25: a tenant appeared after its deletion got 404](bugs/a25-tenant-after-deletion.md)
- Bug: [A27: a re-created tenant inherited `records_written`](bugs/a27-inherited-usage.md)
- Bug: [B1: an election made the rate quota refuse every request](bugs/b1-rate-quota-after-election.md)
- Bug: [E1: updates that repeat one ID exhausted memory](bugs/e1-repeated-id-updates.md)
- Bug: [E2: IDs with one hash stopped the indexing of other tenants](bugs/e2-colliding-ids.md)
- Bug: [E3: a long `$contains` held every CPU slot](bugs/e3-long-contains.md)
- Bug: [E4: compiled patterns were not reserved](bugs/e4-unreserved-patterns.md)
- Bug: [E5: combining updates exhausted a compactor's memory](bugs/e5-combined-metadata.md)
- Bug: [E6: each update copied a grown record several times](bugs/e6-grown-record-copies.md)
- Bug: [E7: canceled reads stayed queued on log nodes](bugs/e7-canceled-log-reads.md)
- Bug: [E8: one tenant's delayed writes got another tenant's refused](bugs/e8-delayed-write-shares.md)
- Bug: [E9: overlong names in a path filled the log nodes' memory](bugs/e9-long-path-names.md)
- Bug: [E10: deleting empty databases filled the WAL](bugs/e10-deletion-wal-shares.md)
- Bug: [E12: one slow tenant deletion stopped all others](bugs/e12-concurrent-tenant-deletions.md)
- Bug: [E13: `max_stored_bytes` was skipped on two routes, and during an outage](bugs/e13-storage-quota-gaps.md)
- Bug: [E14: other nodes followed a stale `max_collections`](bugs/e14-stale-quota.md)
- Bug: [E15: a paused server delayed a key's revocation on healthy ones](bugs/e15-paused-aggregator.md)
- Bug: [E17: a flood of TLS handshakes delays other clients of its address](bugs/e17-handshakes-of-one-address.md)
- Bug: [TLS handshakes turned a short pause into a lasting outage](bugs/tls-handshake-collapse.md)
- Bug: [E18: with many writing tenants, `max_stored_bytes` was enforced late](bugs/e18-storage-quota-with-many-tenants.md)
- Bug: [E19: each restarted query node admitted a write above the storage quota](bugs/e19-first-write-above-storage-quota.md)
- Bug: [E20: a tenant below its rate quota got 429 after a pause of the system shard's leader](bugs/e20-rate-quota-after-leader-pause.md)
- Bug: [E21: each new leader of the system shard grants another burst](bugs/e21-burst-per-leader.md)
- Bug: [E22: a tenant's work exceeds its half of the processors](bugs/e22-cpu-outside-tenant-share.md)
- Bug: [F21: a tenant's update was not logged](bugs/f21-unlogged-tenant-update.md)
- Bug: [G3, G5, G6 and G7: ignored input, lost settings, and names in logs](bugs/g3-g5-g6-g7-ignored-input.md)
- Bug: [F29: a tenant without data got 422 from an old measurement](bugs/f29-expired-storage-measurement.md)
- Bug: [F36: a name with a leftover count cannot be created during a rolling upgrade](bugs/f36-tenant-creation-in-upgrade.md)
- Bug: [S2: a flood of TLS handshakes stalled new connections from every address](bugs/s2-evicted-handshakes.md)
- Bug: [One tenant's large searches made another's miss their deadlines](bugs/scan-workers-across-tenants.md)
- Bug: [T8: redials sustained an overload](bugs/t8-repeated-handshakes.md)
- Bug: [The final verification of a read delayed other tenants](bugs/unmetered-block-verification.md)

## Tests

- Decision: [Whole-cluster simulation](decisions/simulation.md)
- Decision: [One simulation for all operations](decisions/one-simulation.md)
- Decision: [Restores and accepted losses in the simulation](decisions/recovery-simulation.md)
- Decision: [Stages of the test suite](decisions/test-stages.md)
- Measurement: [Gaps of the tests: the final state](measurements/test-gaps.md)
- Measurement: [Faults that the tests had excluded](measurements/fault-coverage.md)
- Measurement: [The independent check](measurements/independent-check.md)
- Measurement: [A review of changed tests and version gates](measurements/review-of-tests-and-gates.md)
- Measurement: [Mutation checks](measurements/mutation-checks.md)
- Measurement: [Faults on separate machines](measurements/separate-machine-faults.md)
- Bug: [A37: the return to the latest disks erased the recovered write](bugs/a37-return-to-latest-disks.md)
- Bug: [F33: an older backup's damaged manifest failed `--backup latest`](bugs/f33-damaged-manifest-blocks-latest.md)
- Bug: [A follower at its WAL budget did not converge in the random fault test](bugs/reclaim-index-in-fault-test.md)
- Bug: [A simulation run sometimes never ended](bugs/simulation-hang-on-full-disk.md)
- Bug: [A simulation run reported a lost entry that was never acknowledged](bugs/simulation-receipt-after-crash.md)
- Bug: [The test of a system shard outage sometimes failed](bugs/system-shard-outage-test.md)
- Bug: [U1: an audit of 20 million rows reported one wrong answer](bugs/u1-audit-beside-a-second-writer.md)
- Bug: [R11: contradictions of the manual](bugs/r11-contradictions.md)
- Bug: [R11: promises that became weaker without a decision](bugs/r11-weaker-promises.md)
- Decision: [The manual's exceptions since `7af6b8b`](decisions/exceptions-since-7af6b8b.md)
- Bug: [Three fields were gated only where they are produced](bugs/version-gates-since-7af6b8b.md)
- Bug: [A finalization just after an election kept the old version](bugs/finalization-after-an-election.md)
- Bug: [Tests of `7af6b8b` that failed now and then](bugs/intermittent-tests-of-7af6b8b.md)
- Bug: [The history checker missed two kinds of violation](bugs/checker-gaps.md)

## Vector search

- Decision: [Bounds on the candidates of a search](decisions/candidate-bounds.md)
- Decision: [Scheduling scans, and the memory that they read](decisions/scan-scheduler.md)
- Decision: [Ranking in float64, with ties in insertion order](decisions/ranking-order.md)
- Decision: [Narrow margins for rows with independent errors](decisions/narrow-margins.md)
- Decision: [Tied distances](decisions/tied-distances.md)
- Decision: [A distance limit that survives an outlier](decisions/distance-limit.md)
- Decision: [Embeddings in responses](decisions/vector-formatter.md)
- Decision: [The search cascade](decisions/search-cascade.md)
- Decision: [IVF lists and their calibration](decisions/search-ivf.md)
- Decision: [Sign planes: a full scan that reads a third of the bits](decisions/sign-planes.md)
- Bug: [A2: IVF probes missed the nearest rows](bugs/a2-ivf-recall.md)
- Bug: [A26: rounded distances decided the ranking](bugs/a26-rounded-distances.md)
- Bug: [A39: all queries about one topic had a low recall](bugs/a39-low-recall-of-one-topic.md)
- Bug: [J11: single topics had a low recall, and a later copy preceded an earlier one](bugs/j11-low-recall-of-single-topics.md)
- Bug: [J17: `$bm25` missed equal words](bugs/j17-bm25-misses-equal-words.md)
- Bug: [Q5: `$bm25` took three to four times the memory budget](bugs/q5-text-index-exceeds-memory-budget.md)
- Bug: [Q2: one search of 2 KB took a query node past 4 GiB](bugs/q2-one-search-exhausts-memory.md)
- Bug: [Q3: counts of patched forks took a query node past 4 GiB](bugs/q3-folds-exhaust-memory.md)
- Bug: [Q4: one tenant's forks filled the memory of every replica](bugs/q4-forks-fill-log-node-memory.md)
- Bug: [Q6: first searches and conflicting patches deadlocked on memory](bugs/q6-deadlocks-on-memory.md)
- Bug: [Q7: one tenant's commits made another tenant's reads fail](bugs/q7-commits-starve-other-tenants.md)
- Bug: [A41: one very large component lowered recall](bugs/a41-large-component.md)
- Bug: [Unflushed metadata updates made every search about 18 times slower](bugs/aliased-vectors-slow-searches.md)

## Whole system

- Measurement: [What the cluster version, the recycle bin and the rollback fixes cost together](measurements/cost-of-the-cluster-version.md)
- Decision: [The packages of the collections service](decisions/shard-packages.md)
- Decision: [The hot path: one write and one query](decisions/hot-path.md)
- Decision: [Rounds: what a step pays per request and per Raft batch](decisions/rounds.md)
- Decision: [The cost of a step: wake-ups, the Raft library and cache misses](decisions/step-cost.md)
- Measurement: [Baseline](measurements/baseline.md)
- Measurement: [What the correctness fixes cost together](measurements/cost-of-the-fixes.md)
- Measurement: [The full load on separate machines](measurements/full-load.md)
- Measurement: [The full data set on cells](measurements/full-size-runs.md)
- Measurement: [The full load after the redesign](measurements/full-load-after-the-redesign.md)
- Measurement: [Where the time goes at full size](measurements/where-the-time-goes.md)
- Measurement: [Filtered and grouped counts](measurements/grouped-counts.md)
- Measurement: [Where a large query spends its time](measurements/large-query-stages.md)
- Measurement: [Large collections before the pool](measurements/large-collection-baseline.md)
- Measurement: [Separate machines at `49a45f1`](measurements/separate-machines-baseline.md)
- Measurement: [The write p99 follows the WAL's syncs](measurements/write-tail-latency.md)
- Measurement: [What the fixes after `7af6b8b` cost](measurements/cost-of-the-fixes-after-7af6b8b.md)
- Measurement: [A zone's loss and return, and restarts by zone, on nine servers](measurements/zones-on-nine-servers.md)
