# Which setting decides the distance function

## Problem

A collection could get another distance function than its creator chose, without an error.

- Chroma's Python client 1.5.9 adds `"space": "l2"` and its default embedding function to `configuration` by itself. The
  configuration overrode the metadata, so `metadata={"hnsw:space": "cosine"}` with any tuning field gave `l2`. The same added
  value made `schema=Schema()` a conflict.
- A sparse index and a customer-managed encryption key in a schema were accepted and dropped.
- A JSON Lines export did not name its distance function, and was imported as `l2`.

The conformance tests missed the first case because they all pass `embedding_function=None`, with which the client adds nothing.

## The configuration's `l2`

| Option | Result |
|---|---|
| Copy Chroma: ignore a configuration that has only defaults | `ef_search: 100` gives `cosine`, but `ef_search: 10` gives `l2` silently; measured on Chroma's embedded server 1.5.9 |
| Answer 400 when the two differ | Refuses a call in which the caller named one space only |
| **Never let the configuration's `l2` override the metadata** | Chosen. A caller who writes both `l2` and `cosine` gets `cosine`, and sees it in the response |

Accepting `Schema()` exposed the same fault for the embedding function: the client's default would have replaced the schema's. The
one that is not a placeholder now wins.

## Unknown settings

Numbers and booleans inside `hnsw` and `spann` are tuning, which cannot change an answer here, and each Chroma release adds
some. They stay accepted. Every other unknown field of a configuration or a schema is 400, so a new feature fails visibly.

## The distance function in JSON Lines

| Option | Cost |
|---|---|
| A header line | Every other reader, such as pandas or `jq`, sees a record without an ID. `split` loses it |
| A second file | Does not pass through a pipe, and is lost when the export is copied |
| **A field on every line, unless the space is `l2`** | Chosen. 24 bytes per record. Any subset of the lines imports correctly |

An empty collection has no record to carry the field, so its export is one line with only that field.
