# K11: a keyed retry was acknowledged without a commit record

**Found by** an independent test of the replicated log, by a model. A review by a model added the refusals.

**Symptom.** With `--commit-record-sync` and the object store down, a delete got 504, and its retry with the same `Idempotency-Key` got 200. After a rollback the record was back, without an error.

**Cause.** Only a logged command's success had a receipt and waited for the record. The gateway built the 200 from a read of the key. A refusal such as 409 or 404 had the same gap, and clients infer from it that their earlier request was applied.

**Fix.** When the gateway finds a stored key, it logs `CommandNoOperation` in that shard and reads the key again. Every release applies that command.
A leader attaches its last applied position to each permanent rejection. That reply, its repetitions and the error of an applied command carry a receipt and wait for the record, as a success does.

**Rejected.** Logging a cancellation, which returns the key's status in one step. If the key expires just before it, later retries would be told that the write was canceled.

**Tests.** `TestRepetitionIsAcknowledgedOnlyAfterALoggedCommand`, `TestRefusalWaitsForTheCommitRecordOfItsCause` and `TestRefusalHasAReceiptForItsCause` fail without the fix.

**Cost.** A repetition takes one more log entry and one more read, so it gets 503 while the shard's disks are full. With `--commit-record-sync`, a write that its shard refuses waits for a PUT, and gets 504 in an outage of the store.

**Limit.** A refusal that the gateway derives from a read alone is a read, like a `get_or_create` that finds its collection. It can show a write that is not acknowledged yet.
