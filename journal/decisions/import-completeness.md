# An import keeps or names everything in a file

## Problems

Files from pandas and pyarrow showed four faults. The first three ended with exit status 0.

- Directory names without `KEY=`, unnamed pandas indexes, and a range index in a file that was written in chunks were dropped.
- Two concatenated files whose IDs start at 0 became one set of records with mixed metadata, and the summary counted both.
- Base64 of float64 or float16 was read as float32.
- Each format had its own forms of a vector, so seven ordinary exports were refused.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are vectors decoded? | In each reader; in the record parser | In the parser. Readers pass text and bytes on unchanged. The parser runs on all cores, which also made CSV 6.7 times as fast |
| What is the type of bytes? | Always require a flag; guess the type; assume float32 and test that | The last. A required flag breaks every file of base64 float32, and a guess cannot be exact: the float64 `[1.0]` has the bytes of the float32 `[0, 1.875]`. The test can only refuse, and a notice gives the dimension |
| Which vectors are tested? | All; the first nonzero one | The first. By estimate, one in 10,000 normal vectors of dimension 8 has a tiny element, so a test of all would stop large valid files halfway |
| Are directory names values? | Always an error; always a notice | An error if they differ between files. One name such as `data` distinguishes nothing, and gets a notice |
| Nested metadata | Refuse; flatten; serialize | Serialize by default, because it cannot collide with another key. A record is rewritten only after its parse has failed, so flat records cost nothing more |
| Letter case | Always fold; fold if `id` or `embedding` is missing | The latter, so that a column `URI` of a file that imported before stays metadata |
| The hash of an ID | 64 or 96 bits | 96. With 64, one import of a billion IDs in 40 would be refused wrongly |

The first version looked for repeated IDs in the consumer of the batches. Each waiting batch then had to keep its chunk, in order to be encoded again up to the
repeated row. The conversions now take turns at the set of IDs, and release their chunks at once.

## Measurements

200,000 records of 384 dimensions, with 36-byte IDs, 300-byte documents and four metadata keys, on 32 idle cores of an AMD EPYC. The commits before and after ran
alternately, five times each. The table has the median and the range in seconds, for the first version.

| Command | Before | After |
|---|---|---|
| `import --dry-run`, JSON Lines | 0.64 (0.57 to 0.66) | 0.59 (0.54 to 0.66) |
| `import --dry-run`, JSON Lines with base64 | 0.50 (0.48 to 0.54) | 0.48 (0.41 to 0.66) |
| `import --dry-run`, Parquet | 2.02 (1.91 to 2.28) | 2.08 (1.76 to 2.62) |
| `import --dry-run`, CSV | 10.5 (9.3 to 12.1) | 1.57 (1.43 to 1.61) |
| `import` into `logvec up`, Parquet | 3.69 (3.49 to 4.84) | 4.17 (3.68 to 4.51) |

## What is still refused, with a message

A Python `dict` in CSV, sparse indices that are not sorted, Arrow IPC, DuckDB's `VARIANT`, JSON Lines whose lines end in a carriage return alone, and rows above a CSV header.
