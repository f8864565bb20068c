# R11: promises that became weaker without a decision

**Found by** an independent list of the promises of `7af6b8b`, by a model. It has 46 that are weaker than at `e462288` or `52382ff`. The labels, such as DUR-5, are that list's.
The [contradictions](r11-contradictions.md) have their own entry.

**Method.** `git log -S` on the manual gave the commit of a change, and its message or journal entry the cause. Those were compared with today's manual, and in a few cases with the code. Nothing was run again.
"Run" says whether a failing test or measurement caused the change. "?" means not established. A promise with several exceptions is listed once, under its worst verdict.

| Verdict | Of the 46 | Since `7af6b8b` |
|---|---|---|
| Restored | 2 | 2 |
| Implied by a feature | 9 | 1 |
| Required by a fix: the earlier behavior was the bug | 9 | 10 |
| Restorable only by speed work | 6 | 2 |
| No fix exists | 2 | |
| An open bug with its own row in the README | 7 | 2 |
| Open, and only in the README's row R11 | 11 | 2 |

## Restored

The manual states both again.

| Promise | Weaker form | Run | Today |
|---|---|---|---|
| CON-8: a write that gets 503 is never applied | The usage page allowed an applied one | No | That page meant 504 |
| API-2, API-13: Chroma's clients work unchanged | JavaScript's floats from 2^63 to 1e21 got 400. Keys that start with `logvec:` are reserved | Yes, [A5](a5-rounded-integers.md) | [F47](f47-javascript-large-floats.md) accepts those floats from `fetch`. Expiry implies the prefix (`ed3ea1e6`) |

## Implied by a feature

No failing run caused these, except as stated.

| Promise | Weaker form | Feature |
|---|---|---|
| UPG-2: a rolling upgrade fails no request | A write with an `Idempotency-Key` or a `logvec:` key gets 501 until the finalization | Idempotency keys and expiry. Ignoring them would break their promises silently |
| CON-1: every read is current | A read with a transaction's token returns its snapshot | Transactions (`a2693cf2`) |
| CON-9: a change of a name that gets 504 never follows a later write | The restore of a database or tenant can finish after its 504 | The recycle bin, whose leader finishes a begun restore. The route is new, and the earlier ones keep the rule |
| DEL-1, DEL-7: a deleted collection never reappears | A request restores it for 12 hours, with a new ID. A reconciliation can put a permanently deleted one into the bin | The recycle bin (`52524da4`). The second exception follows [a failing run](accepted-loss-discards-undeleted-data.md): a permanent deletion and an undelete leave the same tombstone |
| DEL-10: deleted names leave the checkpoint store in 6 hours | 18 hours, unless the deletion is permanent | The recycle bin |
| ISO-12: deleted data stops counting against the quota in two minutes | A collection or database counts for 12 hours, unless it is purged | The recycle bin |
| REC-8: every key can be filtered | A disabled index, or a `chroma:` key, gets 400 | Chroma's schemas (`c2b28566`). The client disables the index. The prefix follows a failing run: [a delete by it removed every record](a32-reserved-filter-keys.md) |
| AVL-11: writes continue in an outage of the object store | Not with `--commit-record-sync` | That option (`df374075`), which is off by default |
| BAK-3, BAK-6: a backup has every collection, and requests wait only for a checkpoint | A concurrent fork can be missing. Forks and restores get 429 or 504 while a backup starts again | Forks. A missing fork is later than the recovery point. The refusals follow a failing run, whose backup had neither the fork nor its source (`ba39b130`) |

## Required by a fix

A failing test or measurement caused each. Restoring the earlier statement would restore the bug.

| Promise | Weaker form | The bug |
|---|---|---|
| DUR-12: after a damaged last write, a node restarts as usual | It rejoins, which needs the object store, unless a power loss dropped the seal | [A20](a20-damaged-last-batch.md): that restart lost an acknowledged write |
| DUR-5: a silent compactor's job is revoked after 5 s | A large merge after up to 35 s | A pause of the shard discarded minutes of work (`e0d56e42`). A revoked job still commits nothing |
| DUR-21: a successor receives exactly the dead node's replicas | Substitutes get them after 15 s if it is late | Two survivors carried a lost server for five minutes (`3eec8a7f`). [F19](f19-early-successor.md) tests the exact inheritance for a successor that is in time |
| API-7: a request may have further fields | An unknown field or query parameter gets 400 | [G3](g3-g5-g6-g7-ignored-input.md): a misspelled filter deleted too much |
| API-26: a tenant's name is any 3 to 512 bytes | A new one excludes `/`, `\`, `?`, `#`, percent-encoding and control characters | [A30](a30-shortened-deletion-paths.md): clients do not escape names, and deleted another tenant |
| SEC-15: changes are logged with their path | Hashes replace the names | [G7](g3-g5-g6-g7-ignored-input.md#g7-names-in-logs): logs kept deleted names |
| AVL-7: a leader with repeated stalls hands over | Only while the other healthy replicas are a majority | [B26](b26-relief-overloads-receivers.md): one survivor led all shards. Without that majority, every quorum waits for the stalling node anyway |
| OPS-10: a store is refused only for ignored conditions, wrong settings or missing permissions | Also for a default Object Lock retention, or a prefix that it normalizes | Nothing could be purged (`bf3a1a01`). [B35](b35-normalized-prefix.md): backups were not listed |
| IMP-8: repeating an import is harmless | It overwrites newer values, and restores deleted records | The earlier statement was false after any later write. Since [M11](m11-repeated-import.md), an import does that only with `--merge` |

## Restorable only by speed work

| Promise | Weaker form | Run |
|---|---|---|
| ISO-26: throughput does not fall under overload | Goodput is 41% and 78% of the capacity at three times the load | Yes (`14b1fadc`). The README's figures have the missed goal |
| ISO-5: an excess request waits up to 2 s before its 429 | 75 ms, after 1 s of overload | Yes: the earlier limit never acted behind a load balancer (`e92d60d7`) |
| ISO-23: a node runs 24 cold loads per core | As few as 2 while it lacks CPU | Yes: [34% to 48% of the other queries were refused](../decisions/cold-loads.md) without that |
| ISO-16: beside a bulk load, other tenants stay within 50 ms | Their write p99 reached 243 ms on one shared disk | Yes (`99e824c6`) |
| AVL-1, AVL-13: a paused, slow or isolated query node costs 0.08 to 0.11 s | 0.50 to 0.64 s. Hedges have a budget, and a collection with 4,000 records/s has no standby copy | A new measurement (`5c9df331`), within the promised 2 s. Its cause is not established, so a regression is not excluded. The standby [cost the leader's bandwidth](../measurements/bulk-load-latency.md) |
| AVL-4: service resumes 0.6 to 1.0 s after a majority returns | 0.7 to 1.1 s | A new measurement (`8b90d3c8`). Whether the difference exceeds the noise is not established |

## No fix exists

| Promise | Weaker form | Run | Argument |
|---|---|---|---|
| DUR-14: a replica with committed entries that its leader lacks stays out of service | Of a returning minority of latest disks, the first lose those writes silently | Yes | [The proofs of A37](a37-return-to-latest-disks.md#what-remains), which has a row in the README |
| OPS-9: a copy of the disks is refused while the original runs | Only if the original reaches the store, or the copy reaches it | Yes | [A11](a11-disk-copies.md#cost-and-limits): otherwise it cannot be told from an original that has moved |

## Open bugs with their own row

A failing run caused each.

| Promise | Weaker form | Rows of the [README](../../docs/known-issues.md) |
|---|---|---|
| P1 to P6: the guarantees have no exceptions | The known issues are exceptions | All. The record that was returned after its expiry is [fixed](record-returned-after-expiry.md) |
| DUR-16: on a full disk, reads continue | They get 503 if an election needs a full replica, and so can listings | B17, B65. Expiry and feeds imply a commit, which [Q9](q9-expiry-stops-reads-without-commits.md) narrowed |
| DEL-6: a delete by filter delays other writes by milliseconds | By seconds in some cases | F16 |
| ISO-1, ISO-3: a tenant's long work uses at most half of the processors | Large scans are outside that half, and a flush can exceed its budget | E22, E16 |
| ISO-2: only one load raises another tenant's p99 above 50 ms | On 5 cores, two more do | E22, which does not name the burst of connections (102 ms). Speed work |
| AVL-1, AVL-16: one lost query node leaves no collection unavailable for over 2 s | A lost pool server with partial standbys refuses large queries for about 35 s | Q15 |
| OPS-16: a node stops within 12 s of SIGTERM | A stalled disk delays the exit without limit. A server takes 3 s more | F46. The 3 s are the [fix of F17](f17-stalled-client-skips-handover.md), where a stalled client used up the handover's time |

## Open, and only in row R11

Nothing shows that the stronger promise is impossible. Two more are [from after `7af6b8b`](#since-7af6b8b). [Tests](#tests) expect today's behavior.

| Promise | Weaker form | Run | Cause |
|---|---|---|---|
| DEL-8: deleted bytes leave within `--purge-age` | Later by a backup's retention after an accepted loss, and by `--deletion-delay` per grant of a slot move | Yes, for the first | [A42](a42-accepted-rollback-damages-backups.md) holds all blobs of the lost history. Forks imply their own copy, and a damaged segment is row F1 |
| ISO-4: a tenant holds at most half of the request memory | Two of its requests may exceed that | Yes, for the second | [B63](b63-deletes-deadlock-on-memory.md): its requests deadlocked. [Two coordinators may still do so](b63-forwarded-reads-deadlock-on-memory.md), which was not reproduced |
| ISO-9: the rate quota is per node only without a system leader | Also while that shard takes over 1 s | Yes | [E20](e20-rate-quota-after-leader-pause.md): delayed reports refused a tenant below its quota |
| ISO-10: setting a quota needs only the system shard | `max_collections` needs the catalog's shard too | Yes | [The catalog's copy](../decisions/quota-copy.md), after [E14](e14-stale-quota.md) |
| ISO-21: a collection larger than the disk cache is served | Its IDs and vector codes must fit | ? | Stated with the fix of [B46](b46-reads-beyond-disk-cache.md). Whether `e462288` served such a collection is not established |
| DUR-19: a move delays writes by about one commit per change | Also by the learner's lag | Yes | [B45](b45-lagging-learner-promotion.md): a learner that never catches up is promoted, to restore the redundancy |
| AVL-16: during a split, the old owner answers until the new one is ready | For at most 1.5 million records or 2 minutes | ? | It bounds the parent's memory. [B48](b48-failed-download-counted-as-loaded.md) suspends the timeout in an outage of the store |
| BAK-2: each backup is kept for its retention | From 1,000 backups on, the schedule deletes some earlier | Yes | [F7](f7-backup-limit.md): backups stopped at the registry's limit of 1,024 |
| IMP-11, IMP-13: an export holds its segments until it ends, or for 12 hours | A paused one loses them after 3 hours | Yes | [F32](f32-export-holds-shard.md): a hold covers a whole shard, so a killed export kept other tenants' deleted data |
| REC-13: only the listed regex syntax gets 400 | Also wide ranges under `i`, expansions above 2 KiB and over 500,000 instructions. A delete by some patterns gets 413 | Yes | [A6](a6-regex-read-as-text.md), [F15](f15-refused-patterns.md): the gateway rewrites a pattern into what earlier releases decode |
| API-20: `x-logvec-cache` names the slowest tier that a read needed | Only the tier of the collection's load | No | Corrected with other contradictions (`3c734ab7`). Whether it ever counted blocks that are fetched on demand is not established |

### Tests

Each is in a `weakerpromises_test.go` under `internal`, and its name starts with `TestKnownIssue`.

| Promise | Package | Rest of the name |
|---|---|---|
| DEL-8 | `backup`, `state/shard` | `AcceptedLossKeepsDeletedDataThatNoBackupNeeds`, `EachGrantRepeatsTheDeletionDelay` |
| ISO-4 | `platform/overload` | `ReadWithPriorityExceedsItsTenantsHalfOfTheMemory`, `OneRequestReservesMoreThanTheNodesMemory` |
| ISO-9 | `state/tenant` | `RateQuotaIsPerNodeBesideASlowSystemShard` |
| ISO-10 | `state/catalog` | `CollectionQuotaNeedsTheCatalogsShard` |
| ISO-21 | `query` | `CollectionWhoseCodesExceedTheDiskCacheIsNotServed` |
| DUR-19 | `log/multiraft` | `WriteWaitsForALaggingLearner` |
| AVL-16 | `query` | `SplitReleasesItsParentBeforeItsPartitionsAreDownloaded`, for the timeout only |
| BAK-2 | `backup` | `ScheduleDeletesBackupsBeforeTheirRetentionEnds` |
| IMP-11, IMP-13 | `tools/transfer` | `DisconnectedExportFailsAfterTheDeletionOfItsCollection` |
| REC-13 | `engine/filter` | `ShortRustPatternIsRefusedForItsExpansion`, for the expansion only |
| API-20 | `query` | `ReadThatFetchesBlocksReportsTheWarmTier` |
| KEY-5 | `node` | `TextSearchOfAReadOnlyKeyRaisesTheStoredBytes` |

## Since `7af6b8b`

These are from the difference of the manual to that release.

| Promise | Weaker form | Run | Verdict |
|---|---|---|---|
| ORD-2: an ordered cursor is valid at any later time. A version changes only with a write | A restore of the cluster or an accepted loss ends cursors over offsets, tokens and versions. The finalization changes versions and tokens once | Yes | Required by [J7](j7-version-with-two-meanings.md): offsets repeat, and a stale version overwrote a write. Cursors over `#id` stay valid |
| DUR-13: a superseded disk rejoins within 3 s | Once each of its shards has a majority without it | Yes | Required by [K4](k4-latest-disks-discarded.md): two nodes discarded the last copies |
| DUR-26: the quarantine is deleted at the first snapshot | Once each of its shards has a majority that has caught up. Deleted records stay in it until then | Yes | Required by [K6](k6-last-copy-in-quarantine.md): another shard's snapshot deleted the last copies |
| IMP-8: an import writes to any collection, and merges a repeated ID | A used collection needs `--merge`. Without it, another client's write can stop the import | Yes | Required by [M11](m11-repeated-import.md) |
| A revocation, a suspension or a tenant's deletion succeeds without the object store | It takes effect, and gets 504 | Yes | Required by [K8](k8-rollback-revives-revoked-keys.md): with 200, a rollback of all disks leaves no evidence |
| Clients' writes never wait for a node's checks of the bucket | After all replicas have restarted, for at most 8 s | Yes | Required by the [fix of A24](a24-writes-after-a-start.md) |
| Requests wait only for a backup's checkpoint | Renames, swaps, deletions and undeletes wait for those of all replicas | Yes | Required by [K24](k24-backup-beside-swap.md): a backup had a state that never existed |
| A node takes keys in plain HTTP on any address | Beyond loopback only with `--allow-plain-http` | No, a review | Required by [J14](j14-keys-in-plain-http.md) |
| Slots move before the finalization | Only after it, also in a restored cluster | Yes | Required by [J8 and J9](j8-j9-move-keeps-expired-keys.md), whose fixes change `Apply` |
| Every read is current, and no decision about data reads the wall clock | The guarantees now name tokens and expiry | No | Implied by those features. The behavior is unchanged |
| A read-only key changes nothing | Its first text search builds the text index | No | Row R11: the index raises `stored_bytes` |
| The full load has a p99 of 170 ms, and a rerank reads 15 to 70 rows | 251 ms, on other machines; 25 to 200 rows | Yes | Speed work. [J11](j11-low-recall-of-single-topics.md) widened the margins for the recall. The runs do not separate the code from the machines |
| With a lost cell server and pool server, no query fails | 0.4% fail, at p99 2.4 s | Yes | Speed work, and rows Q15 and Q16 |
| The 504 rule holds for every pause | Not if a machine is suspended with its monotonic clock | No | [Restored](../decisions/exceptions-since-7af6b8b.md) |
| Every backlog is bounded at admission | A lagging follower's WAL can exceed its budget | ? | [Restored](../decisions/exceptions-since-7af6b8b.md) |
| RBK-2: a write is lost silently only if no commit record covers it, and no receipt is reachable | The guarantees have the same condition, and no longer the 3 s after a start. The README adds what follows such a loss: repeated versions and epochs, and a missing segment | By reading, for the segment | Rows A24 and K12 |
| A clock step delays expiry by 10 minutes | By about 20 beside further steps | No | Row J19. [The delay had no limit](j19-repeated-clock-steps.md) at `7af6b8b` |
| A restored cluster reuses no object key of its source | Only its founding shards continue above the source's epochs. An added shard can issue such a key, under the new prefix | Yes | No bug. The statement was false at `7af6b8b`. [K1](k1-restored-cluster-deletes-live-blobs.md) fixed the loss that followed, and rejected a first epoch for added shards. One prefix still reuses no key |
| ISO-4: requests hold at most 1 GiB per node | Requests above 256 MiB may reserve 2.75 GiB more, which all tenants share. One above 2 GiB gets 413 | Yes | Row R11. `7af6b8b` did not count those bytes, and [Q2](q2-one-search-exhausts-memory.md) took a node past 4 GiB |
| A fork gets 429 only at `--max-tenant-log-bytes` | Also for many unflushed writes, and after 4 s in the queue of a tenant with a storage quota | Yes | Required by [Q4](q4-forks-fill-log-node-memory.md) and [R9](r9-storage-quota.md) |
