# M26: an import misread null partitions, and dropped a pandas index

**Found by** an independent test of the imports, by a model.

**Symptom.** With a directory `year=NULL` or `year=nan`, every year became a string, also with `--partition-values=literal`. A named index of evenly spaced integers was absent. Both imports exited with 0.

**Cause.** Only Hive's name of a null was known. pandas stores a `RangeIndex` in the file's key-value metadata, and not as a column.

**Fix.** `NULL`, and `nan` among numbers, need `--partition-values`, and as literals are null. A named `RangeIndex` is a field like any column.

**Tests.** `TestParquetDirectoryGivesItsPartitionsAsFields`, `TestNamedRangeIndexOfPandasIsAField`.

**Cost.** A directory with `NULL` needs the flag, and a file with such an index needs `--other-fields`.

A test of the fix, by a model, found that an index was still dropped if pyarrow had split its rows among files. Nothing says which row has which value, so such a directory is refused (`TestNamedRangeIndexOfADirectoryIsNotDropped`).
