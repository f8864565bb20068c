# G3, G5, G6 and G7: ignored input, lost settings, and names in logs

## G3: unknown request fields

As in Chroma, the parser skipped an unknown field, so a delete with `whereDocument` removed too much. Refusing only names that resemble a
valid one would miss `filter` and `dry_run`, so every unknown field that is not null gets 400. The valid names are read only on that path.

The history of the Python and JavaScript clients, and the current Rust client, show three inputs that a list taken from our own routes would have refused:

| Client | Input | Treatment |
|---|---|---|
| JavaScript 2 | `?limit=` on a query, equal to `n_results` | Valid if equal |
| Asynchronous Python | `?tenant=` on a database lookup | Valid |
| Python before 1.0 | `sort` in a get | Valid if null |

Unknown numeric tuning fields and unknown disabled indexes stay accepted: Chroma's releases add them, and they have no effect.

## G5: an export's settings

Only the space was exported, and in Parquet only in the footer, which DuckDB, pandas and Polars drop. A second file does not pass through
a pipe, and a header record does not survive a filter. So every record has the settings, which Parquet stores once per row group. Collection
metadata can have 1 MiB, so above 1 KiB later records have only a reference to the first, whose loss the import then detects.

If the user removes those columns, the file has the same bytes as one that another program wrote, so no import can recover the space. Requiring `--space`
for every such file would break each documented import of an `l2` file. Hiding the space in the IDs, vectors or metadata would change the records for other readers.
The import names the space that it uses instead.

**Proof for a dropped column.** Export a `cosine` and an `l2` collection with equal records, and let a tool keep only the records' columns. An export must preserve IDs, vectors, documents and metadata,
so the two files are equal. `52382ff` documents that the import of the second one, without `--space`, creates an `l2` collection. The same command on the same bytes does that for the first one too.

## G6: a named field that the file lacks

A field of JSON Lines can be sparse, so the first line proves nothing, and a check at the end comes after the writes. The import reads
ahead until each named field has occurred, which normally takes one line.

## G7: names in logs

Audit entries had the request's path, and errors quote names. Expiry of logs cannot be enforced on standard error. A plain hash of
a name such as `user-123` can be reversed by enumeration, so the path has an HMAC under the admin key. Errors keep their names for the client,
and the log handler removes them, which also covers messages from nodes of an earlier release. It relies on the two forms in
which errors quote names.
