# F45: an import did not repeat its first request

**Found by** an independent test of operator tools (`import_does_not_retry_first_request.py`).

**Symptom.** With one endpoint, a lost response to the request that opens the collection ended the import.

**Cause.** Every network error of that request counted as a wrong address.

**Fix.** Each endpoint gets three attempts. The full `--retry-timeout` was rejected: a wrong port also closes the connection, and should fail at once.

**Test.** `TestOpenCollectionRepeatsALostResponseWithoutWaitingForAWrongAddress`.

**Cost.** An address that never answers takes three timeouts instead of one.
