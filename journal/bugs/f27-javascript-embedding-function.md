# F27: `configuration: {embeddingFunction}` of the JavaScript client got 400

**Found by** an independent test of the clients (`javascript_configuration_embedding_function_is_refused.py`).

**Cause.** The client sends its caller's object beside `embedding_function`, and every unknown field of a configuration was refused.

**Fix.** That field is ignored. It is not stored, because it can hold an API key.

**Test.** `TestEmbeddingFunctionObjectOfJavaScriptIsAcceptedButNotStored`. The fix has no cost.
