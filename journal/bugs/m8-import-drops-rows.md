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

## M23, a regression

An independent test of this fix, by a model, found dumps that `7af6b8b` imported and that failed with an error: `INHERITS` in a function, an inheriting foreign table, a typed table, and `CREATE TABLE` in a comment.
The reader matched lines inside literals, and gave each `INHERITS` to the last ordinary table. It now tracks quotes and dollar quotes (`pgdump_quotes.go`), ends a definition at the next `CREATE`, and takes a typed table's columns from its type.
So a second table with embeddings is reported before any write. `TestDumpIgnoresStatementsInLiteralsAndReadsTypedTables` reads a dump of PostgreSQL 15.

A test of that fix, by a model, found that a line break in any column's name hid its table's `COPY`, so the rows were read as SQL. Lines are now joined within a quoted identifier (`TestDumpWithLineBreaksInIdentifiersIsImported`).

## Files that end with a whole line

An export wrote whole pages of lines, so `logvec export - | logvec import -` imported a part with exit status 0 if the export failed. Each write now ends before a record's closing brace (`TestInterruptedExportIsNotAValidFile`).

No fix exists for a file that another tool cuts at a line's end, or that is empty. It has the same bytes as a complete file of fewer records, which must be imported.
A count, a trailer or an index in logvec's own exports does not help: the guide promises that a filtered export is imported, and a filter that selects the first records gives the same bytes as the cut.

An independent test of the imports, by a model, found that the same holds within the last value of a CSV row, unless it is quoted: `year=2024` cut to `20` was stored as 20. The guide had promised an error.
RFC 4180 lets the last row lack its line break, and editors save such files, so the cut file again has the bytes of a complete one. `truncated_export_imports_part.py` shows only the cut at a line's end, and
`TestKnownIssueCSVThatIsCutWithinItsLastValueIsImported` this one.
