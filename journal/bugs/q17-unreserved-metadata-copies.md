# Q17: updates of a grown record held three unreserved copies

**Found by** a heap profile of `grown_record_exceeds_memory_budget.py`. It is partly fixed.

**Symptom.** Eight clients grew one record by 15 MB per update. A query node with a budget of 1 GiB reached 2.4 GiB.

**Cause.** The growth itself was the wrong guess. Only 17 to 19 updates are accepted, and their view had about 250 MiB of the heap's 1.7 GiB.

| Copy | Fix | Test that failed before |
|---|---|---|
| The parser's fields kept every array alive that its scratch space had outgrown: 67 MB for a body of 15 MB, until the response | It drops both after the parse | `TestLargeMetadataRetainsAboutItsDecodedBytes` |
| A result built patched metadata, and then copied it | It merges the patches into the result | `TestResultHoldsTheOnlyCopyOfGrownMetadata` |
| The check of a write built the merged metadata to measure it | It measures and compares the fields in place | `TestMergedSizeIsCheckedWithoutACopy` |

These are the peaks of `RssAnon` in MiB, in three alternating runs on three cores of a shared machine. Each run grows a record in three collections in turn.

| | First collection | Second and third | Without growth (one run) |
|---|---|---|---|
| Before | 1,080 to 1,238 | 2,047 to 2,420 | 1,031 to 1,114 |
| After | 1,016 to 1,318 | 1,026 to 1,635 | 977 to 1,054 |

**Cost.** A result visits the fields of a patched row once more. A parser keeps at most 1 MiB of scratch space between requests.

## Bodies of short IDs

The known issue also named these, from a measurement that preceded [their reservation](../decisions/large-writes.md#decoded-requests). 100,000 short IDs retain 3.5 MB in a `get` or a `delete` and 18 MB in an `update`,
and reserve 26 MB (`TestShortIDsRetainAtMostTheirDecodedBytes`). In one run with 400 concurrent bodies of that size, the query node peaked at 445 MiB for `get`, 585 for `delete`, 966 for `update` and 1,091 for `upsert`.
That is below the script's limit, and every status was 200 or 429. No code changed.

## What remains

One of those three runs exceeded the script's limit of 1,400 MiB, and so did a fourth, with 1,671 MiB. Its profile showed two checks that each read a record of 243 MiB, with a window and a result of that size.
Those bytes are reserved, but the limits on requests do not follow `--query-cache-bytes`. Lowering them would refuse valid requests on small nodes.
The check needs only the size of the record and the values of the patch's keys. No read returns those, and adding one needs a new message between query nodes.
