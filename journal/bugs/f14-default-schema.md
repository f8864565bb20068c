# F14: `schema=Schema()` got 400 with a cosine embedding function

**Found by** an independent test of the clients (`empty_schema_with_cosine_embedding_function_is_refused.py`).

**Cause.** The Python client adds its embedding function's default space to the configuration. Only `l2` was tolerated beside a schema.

**Fix.** A configuration's space is accepted if the schema names no space, the same one, or has only defaults. Other combinations still conflict.
The client sends the same schema for `Schema()` and for an explicit `l2`, so the latter also takes the function's space, as in Chroma.

**Test.** `TestDefaultSchemaTakesTheSpaceOfTheEmbeddingFunction`. The fix has no cost.
