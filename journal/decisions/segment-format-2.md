# Record and segment format 2

## Problem

Seven changes need stored data that format 1 lacks: cheap verified reads, row versions, expiry, a change feed, rows ordered by a filter key, codes that stay on the disk, and text search.
Format 1 has a fixed directory, so each would be a format of its own. Rewriting 8 billion rows moves about 20 TB, and an idle collection is never merged.

## Decision

Format 2 is format 1 with a list of **typed sections** at the end of its directory. Each has a type, a byte range and parameters. The list costs a small segment one byte.

- A reader skips an unknown even type, and answers `NewerFormat` to an unknown odd one. A type is odd if skipping it would give a wrong answer.
- **Every section defines what its absence means**, and that meaning is right for format 1. So no feature waits for a rewrite, and there is no migration job.
- Each section has its own cluster version. The job carries its shard's version, which is raised only after every node supports it.
- The envelope never changes. Packs, backups, `verify` and the disk cache do not know the format, and a newer format is distinguishable from damage.

| Rejected | Reason |
|---|---|
| All sections typed, also those of format 1 | A second decoder for ever, and 26 more bytes in a one-row segment of under 160 |
| A CBOR directory | Its decoder drops unknown fields, which is wrong for required ones |
| The format in the manifest entry | A change to replicated state for 3 million collections. Nothing plans by format |

## Sections

**Types 1 and 2, and [10 to 16](text-index.md), are built.** The others are designs whose numbers are reserved, and their sizes are computed for 384 dimensions. The first writer of each fixes its bytes and adds a fixture.

| Type | Section | Content | Bytes per row | Absent |
|---|---|---|---|---|
| 1 | [Value checksums](verified-reads.md) | A salt. Each value is followed by its CRC-32C | 4 per value | Blocks are verified |
| 2 | Write offsets | Per row and tombstone, its offset less the segment's start. The parameter is the width: 1 to 8 bytes | 1 to 4 | The segment's last offset |
| 4 | Write order | Rows and tombstones by write offset, then ID. From 4,096 of them | 4 | Sorted on demand |
| 3 | Expiry | Pairs of Unix seconds (uint64) and row, by time, like a numeric field's postings; then the same by row | 24 per expiring row | Nothing expires |
| 5 | Row order | The key; the rows by insertion offset; per distinct value its sort key and end row | 4, and 12 per value | Insertion order |
| 7 | Scan codes | Quantizer, centroids, list ends and radii, the row of each position, sign blocks, and second bits if there are no lists | 58; 116 with second bits | The index of format 1 |
| 9 | Refinement pages | 4-bit codes by position: 20 records and a CRC-32C per aligned page of 4 KiB | 205 | The same |
| 6 | Refinement pages by row | A second copy in row order, if there are lists and a row order | 205 | Read through the position of each row |
| 8 | ID filter | A blocked Bloom filter, and the first hash and CRC-32C of each 4 KiB of the ID index | 2 | IDs and their index are loaded |
| 10 | Text postings | The analyzer's name, and blocks of 32,768 rows with their dictionary, postings and document lengths | About 150 for 300 bytes of text | Documents are tokenized |
| 12 | Sparse postings | The same for one metadata key, with weights | | Metadata is indexed in memory |
| 14 | Further fields | One list of the postings beyond 256 fields | 12 per value | Metadata is scanned |
| 16 | Document signatures | A transposed Bloom filter per document | 95 for 300 bytes of text | Documents are scanned |

Sections that a node pins are contiguous and verified once. Those that it reads at random carry their checksum in the same page, so that one value is one disk read.

### Versions and the change feed (2, 4)

A row without a write offset reports its segment's last offset. A merge stores that value, and never derives it again, or versions would rise without a write.
A node that still has the row in its tail reports the true, lower offset. The test is "not written after this version", so that can cause a false conflict, but no lost update.
The feed repeats such a row at worst. Copying a small segment into a memtable keeps the offsets. That needed no second field: the memtable's order matters only from the end of those segments on.

Keeping tombstones at offset 0 needs no new layout. The offset below which they were dropped belongs in the manifest, because a cursor must get 410 without a fetch.

### Expiry (3)

This design was dropped for [a logged delete](expiry.md), which needs no section.

The time is not derived from the metadata when a segment is read, because a `logvec:` key that an earlier release stored must stay ordinary metadata. It is required, since skipping it returns expired rows.
The order by time gives the dead rows as a prefix, and exact counts. The order by row lets an update inherit the time. The manifest entry gets the earliest time, to queue a merge.

### Row order (5)

**[A covering index](covering-index.md) was built instead, as section 6.** The design was:

Row numbers then follow (sort key, insertion offset), and rows without the key come last. Every column, the dead sets and the postings use those numbers, so one user's vectors, documents and codes are each one range.
In a model of 50 million rows, that took a filtered query from 2,000 reads to 32. Insertion offsets stay indexed by row, but no longer ascend: cursors walk the permutation, and
`IsInInsertionOrder` becomes false, which keeps ties in order.

Compactors see no queries, so the writer chooses from the postings that it builds anyway: among scalar string or integer keys that 90% of the rows have, with at least 16 rows per value and no value above a quarter of the rows,
the key of its largest input, or else the one with most values. A wrong choice costs only speed. These thresholds are guesses. A merge of inputs with the same key still reads each in ascending order; the first ordering does not.

### Codes and IDs on the disk (6 to 9)

**[The disk tier](disk-tier.md) was built without these sections**, as a version of the vector index. The design was:

Types 7 and 9 replace the vector index together. List radii are stored, because format 1 derives them from all 4-bit codes. Pinned bytes per row are then 52 of sign blocks, 2 of centroids, 4 of rows and 2 of the ID filter.
With the filter, an insert reads nothing, and an overwrite reads a page of the index and the ID. A lookup can then fail or wait, so it must move into the fold's read phase, beside `readReplacedRows`.
IDs need value checksums for that, as a further required type.

## Record batches

Formats 2 and 3 now hold [transactions](conditional-writes.md) and [expiring records](expiry.md), and have none of the additions that were planned here. A batch of an unknown format is already `NewerFormat`. A release ignores unknown record flags, so new ones need this format.

| Addition | Layout |
|---|---|
| The batch's replicated time | A uint64 at a fixed position of the header. The shard fills it when it serves the batch, without parsing records |
| Record flag 32: expiry | A uvarint: 0 removes the time, and any other value is the time plus 1. Without the flag a merge inherits it |
| Sparse vectors | A new metadata type |

Conditions and idempotency keys belong to the command. Increments are resolved before they are logged, so the fold stays a merge. A gateway writes format 2 only for a collection that uses one of these,
and a delta segment holds batches of either format. Once a collection has expiring rows, every one of its batches needs the time.

## One encryption key per segment: no

F1: a damaged segment keeps its pack, and with it other collections' deleted data. With a random key in each manifest entry, dropping the entry would erase the segment.

| Cost | AES-128-CTR of Go's library, three runs on a busy Zen 5 core |
|---|---|
| Bulk | 0.15 ms per MB, or 0.35 µs per row: 1.5% of a compaction |
| One value, if the disk cache is encrypted too | 0.23 to 0.29 µs for 8 bytes, 0.49 µs for a vector, and 512 bytes of garbage. About 40 µs for a filtered top 10 that now takes 94 to 142 |
| Replicated state | 16 bytes per entry. With two entries that is 6% of the 512 bytes allowed per idle collection |

The CPU cost is acceptable if the cache holds plain text. It is rejected for other reasons:

- It trades a late purge for a new way to lose data. Today a bucket's objects are readable by themselves. With keys, whatever a rollback or a lost shard drops from the manifests cannot be recovered by any tool.
- Erasure moves to the keys, which are in Raft entries, checkpoints, snapshots and every backup. Each of those would need the bound of `--purge-age`.
- It ends only part of F1: the damaged collection's own dead rows keep their key.
- Checksums, packs, copies and exports all handle byte ranges without a manifest entry's secret today.

F1 therefore stays open. The decision does not constrain the layout: CTR keeps positions and lengths, so a key would be a field of the manifest entry, and absent for older segments.
