# The manual's exceptions since `7af6b8b`

**Found by** an independent review, by a model. Resolving [the contradictions](../bugs/r11-contradictions.md) had weakened the guarantees to match the code.

**Decision.** An exception stays in the manual only if the stronger promise is impossible, or contradicts another promise.
Otherwise the promise stays, and the README has a row with a test. Labels such as CON-9 are those of [the list of promises](../bugs/r11-weaker-promises.md).

**Method.** Each exception of `git diff 7af6b8b -- docs README.md` was compared with that list and with the code. The arguments are by reading, unless a test is named.

## Open bugs: the promise is restored

| Exception | Pages | Row |
|---|---|---|
| Expiry follows clocks that are wrong for 10 minutes, or is 20 minutes late | Guarantees, expiry | J19 |
| A lost pool server refuses large queries for 35 s | Guarantees | Q15 |
| Deleted data outlasts `--purge-age` after an accepted loss | Guarantees | R11 |
| A rollback can undo a tenant's deletion, suspension or resumption | Tenants | K8, K32, K40 |
| After `--without-records`, rolled-back nodes do not always exit when the store returns (RBK-6) | Rollback | K39, since fixed |
| A read-only key's text search builds an index (KEY-5). The quota need not count that index | Tenants | R11 |
| An import stops after an expiry, and needs a collection that fits the caches | Import and export | M28, M27 |

Parts of J19 [have no fix](../bugs/j19-repeated-clock-steps.md#no-answer-is-right-in-both-runs).

## Not an exception: the promise is restored

**A machine that is suspended with its monotonic clock.** The guarantees had put it outside the fault model, so outside every promise. Only CON-9 is in question: such a leader does not see a command's deadline pass.
But the order does not depend on that clock. A command that arrives after a later one of its order key needs a confirmation, which a gateway that has answered 504 never gives, and only readings of the leader's clock are compared.
`TestHeldAttemptOfAStoppedClientDoesNotFollowALaterWrite` has that state. No test suspends a machine.

**Invariant I11.** It promises a bound, not the value of `--wal-bytes`. The leader's admission bounds the entries that a follower lacks, and so its excess. [The log](../../docs/internals/log.md) stated that excess at `7af6b8b` too (ISO-18).

## Necessary

| Exception | Proof |
|---|---|
| A restore from the bin finishes after its 504 | Its time is linear in the number of collections, so some restore exceeds any deadline. BIN-7 shows them all at once, so stopping at the deadline would make that database unrestorable. Its first command reserves the name, so no later creation is overwritten |
| A read with a transaction's token is not current | TXN-9 promises the snapshot, which CON-1 would forbid. The client chooses with the token |
| Equal distances are ordered before the rounding to float32 | REC-15 promises the order of the unrounded distances. Two that differ only beyond float32 cannot also be in insertion order (REC-16) |
| Expiry and keys read wall clocks | Their times are absolute Unix times, which only a wall clock can be compared with. Errors of that clock are J19 |
| A transaction gets 412 after a slot move | It needs flushed writes that the move did not copy, and TXN-12 allows 412 after any flush. An unbounded copy would exceed the 100 ms of RSH-5. Nothing is applied |
| With full disks, a read of an expiring collection or of a feed can fail | It must commit the time that it reports (EXP-11, FED-9), or another leader could return an expired record again |
| A superseded disk rejoins later, and its quarantine lasts longer | Otherwise the last copies are discarded: [K4](../bugs/k4-latest-disks-discarded.md), [K6](../bugs/k6-last-copy-in-quarantine.md) |
| A start after an upgrade or a majority's restart needs the store, and writes wait up to 8 s | A disk and its earlier copy look the same. Only the store has the evidence: [A24](../bugs/a24-writes-after-a-start.md) |
| A revocation gets 504 without the store | With 200, a rollback of all disks would leave no evidence of it: [K8](../bugs/k8-rollback-revives-revoked-keys.md) |
| A restore, an accepted loss or the finalization changes versions and ends cursors | Offsets repeat, so an unchanged version would name two states: [J7](../bugs/j7-version-with-two-meanings.md) |
| Renames wait for a backup's checkpoints | Otherwise it holds a state that never existed: [K24](../bugs/k24-backup-beside-swap.md) |
| Slots move only after the finalization | A safe move needs another `Apply`, which earlier binaries lack: [J8 and J9](../bugs/j8-j9-move-keeps-expired-keys.md) |
| An import into a used collection needs `--merge` | It otherwise overwrites newer values: [M11](../bugs/m11-repeated-import.md) |
| Keys in plain HTTP need a flag | The operator can still choose them: [J14](../bugs/j14-keys-in-plain-http.md) |
| A fork with many unflushed writes gets 429 | Each fork holds those in a log node's memory, which is finite: [Q4](../bugs/q4-forks-fill-log-node-memory.md) |
| Near the storage quota, forks queue and can get 429 | Concurrent forks would each pass the same measurement, and exceed the quota together: [R9](../bugs/r9-storage-quota.md) |
| An import stops after `--idempotency-age` without an answer | The key is forgotten then, so a repetition could apply the write twice |

The Python guide's new sentence is stronger than PYC-2 and PYC-3. The receipts were in the cache directory at `7af6b8b` too (RBK-3).
