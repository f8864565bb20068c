# B12: large log replies never arrived

**Found by** independent tests of compaction and of overload (`large_write_on_slow_link_is_never_flushed.py`, `large_log_replies_reset_connection.py`).

**Symptom.** An acknowledged write of 120 MB could not be flushed or read at 10 MB/s. Sixteen concurrent reads of 90 MB got 503 on a healthy log.

**Cause.** A batch is read whole. Each read had 10 s, and its retry began at the first byte. The server queued replies without waiting for the link, and closed the connection at 256 MiB, so the client repeated all of them.

**Fix.**

- A bulk read's timeout restarts while large replies arrive on its connection. A relay uses the caller's deadline instead of 10 s.
- A large reply reserves its bytes on the connection before it is assembled, until the writer takes it. Relayed replies and forwarded query results wait in the same way.
- After a view's barrier has reached a request's deadline, the next one runs in the background without a deadline, and later requests wait for it.

**What remains.** Requests get 503 until that transfer ends.

**Tests.** `lognode` `TestBulkReadTimesOutOnlyWithoutProgress` and `TestConcurrentLargeRepliesKeepTheirConnection`, and `view` `TestLogReadThatOutlastsARequestServesALaterOne`, failed before the fix.

**Cost.** One connection assembles at most 64 MiB of replies at once, or one larger reply.

**Follow-up.** In an independent test of the fix, a client with a timeout of 5 s never got a result (`large_batch_on_slow_link.py --case client-timeout`), because only a deadline started the background barrier. A cancellation now does too, so a canceled request can leave one read per view running. `TestLogReadThatOutlastsACanceledRequestServesALaterOne` failed before.

Further cases of that script:

| Case | Cause | Fix | Test that failed before |
|---|---|---|---|
| `relay`, `relay-flush` | A relay forwards only whole replies, so the client saw no progress | The client reads the relay's byte counter once per second. It is a new optional field of `Route`, so an older relay shows no progress, as before | `TestRelayedBulkReadDoesNotTimeOutWhileTheRelayReceivesIt` |
| `relay-flush` | Lease renewals waited behind the reply on the relay's connection to the leader | Relayed reads have their own connection | The same |
| `relay` | The background barrier waited behind the transfer that the request had abandoned | A request starts the background barrier before the large transfer, and waits for it. That costs one more small read | `TestLargeBatchThatOutlastsARequestIsTransferredOnce` |
| `flushed`, a regression | Requests waited for the background transfer although the batch had been flushed | The refused small read is repeated every 2 s beside the transfer, and the first reply counts | `TestBackgroundLogReadEndsOnceItsBatchIsFlushed` |

With the first fix alone, both relay cases still failed. `first-read` remains, because a transfer of 16 s exceeds the request's deadline. Its first success takes 32 s instead of 48 s, and 64 s through a relay. That was still the time of two transfers.

In `neighbor`, another collection's reply waited behind the large one. A client now has a second connection for bulk reads, and takes the one that has received less of its current reply. That also covers a transfer whose caller has left. `TestBulkReadDoesNotWaitBehindALongTransfer` failed before. The cost is one more connection per client and log node, opened on demand, with its own 64 MiB of replies. Both share the link. A read still waits behind two long transfers, behind one whose first byte had not arrived, and between a relay and the leader.

## The second transfer

The write's own prefetch began the transfer and abandoned it after 10 s, and the query's transfer waited behind that reply. Prefetches, hedges and loads of assigned
partitions now use the background barrier too (`TestLargeBatchThatOutlastsARefreshIsTransferredOnce`). The coordinator of a partitioned collection transferred such a
batch under each request's deadline, only to discard it. It now asks for the head alone (`TestCoordinatorDoesNotTransferALargeBatch`). Both tests failed before.
Each change costs one more small read. The first success in `--case client-timeout --control` now takes 17 s instead of 36 s, and 32 s over the two links of a relay.

**Still open.** `large_write_on_slow_link_fails_reads.py` expects the first read to succeed, although the write that it must reflect takes 16 s to arrive.
A longer wait would break the documented deadline of 10 s, on which draining and the history of partitions rely. A log reply without documents would answer
that script's count, but no search after a large write of vectors.

## A regression: partitions waited for a flushed batch

**Found by** an independent test of that change (`flushed_large_write_blocks_partition_reads.py`). At 300 KB/s, reads of a partitioned collection got 503 until 54 s
after a write of 16 MB that had long been flushed.

**Cause.** A partition's prefetch now continues without a deadline, and queries wait for it. Partitions read without a quorum round, and only reads with one repeated the small read beside the transfer.

**Fix.** Both kinds repeat it, at the cost of one small read per 2 s of such a transfer.

**Test.** `TestHintReadEndsOnceItsLargeBatchIsFlushed` fails without the fix.

## A large write after another page

**Symptom.** At 1 MB/s, a write of 16 MB that followed 1.2 MB of writes was first read after 33 s (`large_write_after_a_page_is_transferred_again.py`).

**Cause.** The background barrier, and the small read that notices a flush, both start when the log refuses a reply for its size. A later page, and a read within a second of a large page, set no such limit.
Their transfer began under the request's deadline, and was repeated.

**Fix.** Each read of a view from the leader now sets the limit first, on either connection. A later page that is refused is repeated with the size of a first page,
so that the read beside the transfer stays small. The flag in the request already existed.

**Test.** `TestLargeBatchAfterAPageIsTransferredOnce` failed before. The script's first read now succeeds after 18 s with one log node, and 19 s with three.

**Cost.** Up to four more refused reads and one more barrier, before a reply of the leader that exceeds its page size by 4 MiB. Their effect on a bulk load was not measured.

**What remains.** A later page of up to 12 MiB is not refused, so it is transferred twice if it outlasts the deadline. A follower that is asked first still starts a transfer that is abandoned after 1 s.
A limit on followers' replies was rejected, by reading: it would move every bulk load with batches above 5 MiB to the leader's link, also on a fast network.
