# F24: a returned schema lost the embedding function

**Found by** an independent test of the clients (`returned_schema_loses_embedding_function.py`).

**Symptom.** `create_collection(schema=source.schema)` gave the copy Chroma's default model.

**Cause.** Every schema reported the function `legacy`, which the client replaces with its default.

**Fix.** The schema has the collection's embedding function, if its creator chose one.

**Test.** `TestReturnedSchemaKeepsTheEmbeddingFunction`.

**Cost.** A response has that function three times.
