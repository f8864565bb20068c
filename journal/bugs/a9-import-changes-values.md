# A9: a Parquet import stored other values than the file has

**Found by** an independent test of the data tools: `import_reads_decimals_as_float16.py`, `import_changes_numbers.py` and
`import_flattens_list_of_structs.py`. Every case exited with 0.

| Input | Stored | Cause | Now |
|---|---|---|---|
| Decimal 19.99; `binary(2)` | -28.11 | Any two fixed bytes were read as float16 | Refused |
| An interval of 3 days | 12 | The type's name starts with `INT` | Refused |
| `[{"name": "ann"}]`; `[null, {...}]` | `["ann"]`; nothing | A list was recognized by its number of leaves | Refused |
| float32 2.5e10 | 24999999488 | Integral floats were not shortened | 2.5e10 |
| DuckDB version 2 `INTEGER` over the whole range | Other numbers, also as IDs | parquet-go unpacks deltas of 33 bits as 32 | Refused |
| uint64 from 2^63 | A rounded float | The JSON parser (A5) | Refused by that fix |
| A column that ends before its row group (found while fixing) | The previous row's value, or fewer rows | Rows were not counted | Refused |
| An unpaired surrogate in UTF-16 JSON Lines (found while fixing) | U+FFFD | The decoder substitutes it | Refused; UTF-32 is read too |

**Fix.** `parquet_schema.go` reads each column's annotation from the file's own schema, and accepts only the types in one table.
Lists and maps are recognized by the format's rules. A list of structs with exactly the fields `key` and `value` stays a map.
`parquet_delta.go` decodes each delta-encoded INT32 page with both the 32-bit and the 64-bit decoder, and refuses a difference.

**Tests.** `TestParquetValuesAreConvertedExactlyOrRefused`, `TestWideEncodingsAreDecodedExactlyOrRefused` and `TestParquetColumnThatEndsEarlyIsAnError`.

**Cost.** Delta-encoded INT32 columns are read twice and decoded three times; not measured.

**What failed.** parquet-go 0.34.2 still decodes the wide deltas wrongly, and refuses a replacement for a standard encoding.

**Unchanged.** An Arrow duration is a plain INT64 in the Parquet schema, and is imported as that exact integer.
