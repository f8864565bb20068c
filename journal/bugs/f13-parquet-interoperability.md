# F13: Parquet files that pyarrow and logvec could not exchange

**Found by** an independent test of the data tools.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `parquet_export_unreadable_by_pyarrow.py` | "Deserializing page header failed" for a document of 5 MiB | Statistics repeated whole values in the page header and the footer | No statistics for `document`, `uri` and `metadata` | `TestParquetExportHasNoStatisticsOfDocuments` |
| `import_refuses_small_version_2_pages.py` | A recovered nil dereference | parquet-go 0.32.1 panics on a version 2 page without values | parquet-go 0.34.2 | `TestParquetPageWithoutValuesIsRead` |

**Cost.** A query engine can no longer skip pages of an export by those three columns.
