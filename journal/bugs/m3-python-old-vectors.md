# M3: the Python package stored new documents with old vectors

**Found by** an independent test of the clients, by a model.

**Symptom.** With a sparse index that has a `source_key`, or with `embeddings=None`, a search found the old text and not the new one.

**Cause.** The package had its own version of chromadb's preparation of a write, which knew neither case.

**Fix.** It calls chromadb's `_validate_and_prepare_*_request`, and for a patch its function for sparse vectors. It first converts tuples, mappings, NumPy scalars and empty metadata, which the package accepts and chromadb does not.
A delete or patch checks `where_document` with chromadb, so an empty `$contains` no longer deletes every document. `where` is not checked, because chromadb refuses ranges on strings.

**Failed attempt.** chromadb's `add` refuses documents beside URIs, and its `upsert` embeds whichever of the two a set yields first. The package therefore keeps URIs out of the preparation when there are documents.

**What remains.** As in chromadb, removing a source key keeps its sparse vector, and a vector that the caller has computed is not computed again.

**What the first fix missed.** An independent test of it, by a model, wrote new text with `Record.metadata`, whose stored vector then stayed. A returned vector now remembers its record's texts, and a write that replaces its source omits it
(`test_metadata_that_was_read_keeps_no_vector_of_a_replaced_text`). The fix had also refused base64 embeddings and arrays of integers and floats, which the package accepts again (`test_base64_embedding_and_mixed_numbers_are_accepted`).
A second test found that `dataclasses.asdict` copies such a vector without its texts, so its write raised `AttributeError`. Every text now counts as replaced in such a copy (`test_metadata_from_asdict_gets_the_vector_of_its_text`).

**Tests.** `test_new_document_gets_a_new_embedding`, `test_new_source_text_gets_a_new_sparse_vector`, `test_documented_argument_types_are_accepted`.

**Cost.** Calls that chromadb refuses now fail in the package too, such as one with a repeated ID.
