# Import and export

All timings are from 16 shared cores at a load average of 95 to 145, with 384 dimensions.

## One snapshot

Paging with `get` is not a snapshot: a delete shifts the offsets, and views keep superseded rows only for a request's
deadline. A streaming route on a query node would have to pin one version on every partition's owner for hours. The export instead
builds its own tables from one barrier, under a [hold](backup.md). The price is that a tenant cannot export with only an API key.

## One validator

A Parquet row is converted to a line of JSON, with the vector in base64, and then takes the path of JSON Lines through the
gateway's parser. Both formats therefore accept exactly what an upsert accepts, and a failure names one record instead of a request.

The first timing showed the price: validating 500,000 records took 11.0 s from Parquet and 6.8 s from three times as many bytes of
JSON, because one goroutine decodes Parquet. The guess was the library's `ReadRows`, which was 22% of the profile. Base64 with the
growth of its buffers was 28%. Allocating the buffers at their full size and using the SIMD encoder were measured together, alternately:

| `import --dry-run`, Parquet | Wall time | CPU time |
|---|---|---|
| Before | 12.3, 12.1, 11.3 s | 14.7, 15.6, 14.7 s |
| After | 6.8, 7.6, 7.1 s | 8.3, 8.5, 7.8 s |

Reading the vector column's pages directly would remove most of the rest. It was not built, because the requests take longer than that.

## Order against concurrency

Insertion order is the order of arrival, so only one request in flight reproduces a file's order. Assigning IDs to lanes by hash
would keep the order per ID, and scatter all other rows. Here batches stay contiguous, and one waits only for earlier batches that
share an ID with it.

| 150,000 records of JSON Lines, alternately | Wall time |
|---|---|
| `--concurrency 1` | 11.7, 8.1, 5.5 s |
| `--concurrency 4` | 4.6, 2.8, 2.7 s |

The default is 1, because a round trip should be lossless without a flag.

## Files as users save them

A generator wrote 43 variants of a sample, with other encodings, line ends, and spellings of values. 22 gave the original
records, and 10 changed a value on purpose and gave that value. 11 were rejected with the line and the cause: CR alone as the line end, a
Markdown fence, a comment, a JSON array, a trailing comma, an unknown field, and five kinds of non-numbers in a vector. None was misread. Two
messages changed: the cause is now the last line of the output, and a syntax error no longer speaks of a request body.

pandas keeps an index of consecutive integers only in its own metadata, so after `set_index("id")` such a file has no ID column.
The error lists the columns that it has.

## CSV and PostgreSQL dumps

32 files were written with pandas 3.1, DuckDB 2.0, and PostgreSQL 18 with pgvector 0.8. The import accepted 9. The rest were CSV, dumps, decimals, and pandas' layouts of JSON by column.

| Question | Chosen | Rejected |
|---|---|---|
| The CSV parser | Its own, of 50 lines | `encoding/csv`, which turns CRLF inside a document into LF, and cannot tell `""` from null |
| Types of CSV columns | An error at the first value that could be a number, until a flag names the type | Inference, which turns the postal code 12345 into an integer |
| A dictionary in CSV | An error that names `json.dumps` | Parsing Python's literals. DuckDB writes the string 12345 as `{'zip': 12345}`, so one text has two meanings |
| `--skip-existing` | The route `add` | A `get` before each upsert, which races with other writers |

Variants of the CSV samples showed two ordinary forms that were refused: other separators, and `""` for a missing number. An ID of `1.0` stays that text.

## From a running Chroma

Chroma has no change feed and no snapshot. A file with the last offset would resume a copy, but would miss updates, and a deletion shifts the offsets. So each pass lists all IDs, reads both
sides by ID and writes the differences: one mechanism for resuming, catching up and comparing. It costs a second read of everything. On a busy machine, 20,000 records of 384 dimensions
took 7.7 s with their comparison, and a repetition 4.2 s (one run each).
