# M26: an import misread null partitions, and dropped a pandas index

**Found by** an independent test of the imports, by a model.

**Symptom.** With a directory `year=NULL` or `year=nan`, every year became a string, also with `--partition-values=literal`. A named index of evenly spaced integers was absent. Both imports exited with 0.

**Cause.** Only Hive's name of a null was known. pandas stores a `RangeIndex` in the file's key-value metadata, and not as a column.

**Fix.** `NULL`, and `nan` among numbers, need `--partition-values`, and as literals are null. A named `RangeIndex` is a field like any column.

**Tests.** `TestParquetDirectoryGivesItsPartitionsAsFields`, `TestNamedRangeIndexOfPandasIsAField`.

**Cost.** A directory with `NULL` needs the flag, and a file with such an index needs `--other-fields`.

A test of the fix, by a model, found that an index was still dropped if pyarrow had split its rows among files. Nothing says which row has which value, so such a directory is refused (`TestNamedRangeIndexOfADirectoryIsNotDropped`).

## Indexes with unusual names

A review of the fix, by a model, found three more indexes that were dropped with exit status 0: one whose name is no string, and a range or a stored index with the name of a column.
The first is now a field. The others are still omitted while they equal that column, as after `set_index(drop=False)`, and otherwise stop the import at the first difference (`TestPandasIndexWithAnUnusualNameIsNotDropped`).
Thirteen files from pandas 3 gave the expected result. A range index of another length than its single file stays omitted, because pandas cannot read it either.
An independent test of that change, by a model, found that it refused a file that pyarrow had sorted, because the range keeps its order. A column may now have any value of its range.
