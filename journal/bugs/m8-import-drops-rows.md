# M8: an import dropped rows, and exited with 0

**Found by** an independent test of imports and migrations, by a model.

**Symptom.** A tar dump and CSV with CR line ends imported nothing. A truncated dump of a partitioned table imported half of its rows, and `pg_dumpall` its first database.

**Cause.** The readers took the end of their input, or of the first `COPY`, for the end of the data. CSV checked its columns only per row, and the whole file was its header.

**Fix.** The dump's reader classifies every line to the end, as a statement or a row of some table, and succeeds only after the closing comment. Rows that could belong to the import are an error:
a second dump, a `COPY` from a file, a partition with its own `COPY`, another table with embeddings, or the children of a parent without rows. Archives and `pg_dumpall` are refused before any write.
CSV takes its terminator and its separator from the header. Parquet compares its row groups with the file's row count.

**Rejected.** Reading `pg_dumpall` would write the first database's rows before the second one is seen. Ending a row at any CR would split the unquoted values that have one in a file with LF.
Failing every import without a record would refuse an empty table.

**What remains.** Uncompressed CSV and JSON Lines do not mark their end. A header's names must match in case and spacing, and the error lists them.
The decoder of UTF-16 and UTF-32 is unchanged: `unicode.BOMOverride` would be one call, but it lacks UTF-32, and replaces invalid text without an error.

**Tests.** `TestTruncatedSampleGivesAnErrorOrAllRecords` cuts every sample before and after each line break. `TestDumpWithRowsThatTheImportWouldOmitIsRefused`, `TestCSVOfSpreadsheetsGivesTheSameRecords`,
`TestParquetWithoutOneOfItsRowGroupsIsAnError`. `TestDumpSkipsLongRowsOfOtherTables` guards the new reader.

**Cost.** A dump whose comments were removed now fails after its rows were written. `pg_dumpall` is refused even with one database, and a table with children needs `--table`.

**M23, an open regression.** An independent test of this fix, by a model, found rare dumps that `7af6b8b` imported and that now fail with an error: `INHERITS` in a function, an inheriting foreign table, a typed table, and `CREATE TABLE` in a comment.
