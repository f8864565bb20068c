# M9: an import misread values, and exited with 0

**Found by** an independent test of imports and migrations, by a model.

**Symptom.** `bit(256)` became 48 arbitrary floats. With `--quote-all-identifiers`, `jsonb` values were stored as their text.

**Cause.** Any embedding without brackets was decoded as base64, and SQL types were compared with their quotes.

**Fix.** The SQL type, without quotes and through domains and inheritance, selects the decoder. An embedding of the type `bit`, `bytea` or `sparsevec` is refused.
In every format, so is a string of only hexadecimal digits. Parquet's type JSON is decoded as `jsonb` is. A pandas `Period`, and `0,5` in CSV with semicolons or tabs, are errors.
The import names a dump's generated columns, and skips hidden names with `=` in a directory.

**Wrong guess.** Valid base64 seemed never to consist of hexadecimal digits. That of `[0, 0, 2]` is `AAAAAAAAAAAAAABA`, so a string that is at least half `A` passes.
Lists of numbers travel as base64 inside the importer, and now as decimals if that would be refused.

**Rejected.** A list of accepted embedding types refused a domain over `vector`, whose definition `pg_dump --table` omits. A further column of such a domain stays text.
One component per bit is a guess between 0/1 and -1/1. An error for a generated column would refuse every table with a `tsvector`, with no way to skip it.

**Tests.** `TestBitsAndHexadecimalBytesAreNotDecodedAsBase64`, `TestDumpWithQuotedIdentifiersIsReadByItsTypes`, `TestParquetColumnsAreReadByTheirTypes`,
`TestDumpNamesItsGeneratedColumns`, `TestParquetDirectorySkipsHiddenNamesWithAnEqualsSign`.

**Cost.** A file's own base64 of three random dimensions is refused with a probability of (22/64)^16, or 4e-8, per record. An object in a further Parquet column of the type JSON is now refused as nested metadata.
