# M17: ordinary files were refused, and `--dry-run` passed a file that failed

**Found by** an independent test of imports and migrations, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A null or empty sparse vector in a Parquet struct was refused | A null struct became `{}`, and an empty list null | A struct without values is null, and a sparse vector keeps its empty lists |
| NaN was refused in a JSON array and in a column of JSON text. On the first line it also hid the file's settings | Those paths used strict JSON parsers | They share `SkipValueWithNaN`, and an array is split at its braces |
| INT96 timestamps were refused | They have no logical type | They become strings with nanoseconds |
| An invalid `logvec:` key passed `--dry-run`, and failed its whole batch | The line parser skips those keys, because it also reads stored records | The importer checks each line by the gateway's rule |
| So did an invalid space, name or setting, and `--batch-size` above 100,000 | Only the cluster checked them | The gateway's parser checks the creation, and a batch has at most 50,000 lines |
| `export x.jsonl.gz` wrote plain text, which the import refused | Only the import reads the suffix | The export refuses it |

**What remains.** A dry run has no cluster, so it does not know an existing collection's dimension, a quota, or the cluster version.

**Tests.** `TestParquetColumnsAreReadByTheirTypes`, `TestNaNInMetadataIsAnAbsentKeyInEveryTextFormat`, `TestInvalidReservedKeyStopsTheImportAtItsLine`,
`TestDryRunRefusesSettingsThatTheCreationWould`, `TestBatchSizeAboveTheLimitOfARequestIsReduced`, `TestExportRefusesTheSuffixOfGzip`.

**Cost.** One further scan of each record's metadata. The speed was not measured.
