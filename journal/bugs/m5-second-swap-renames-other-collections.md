# M5: a second `swap_names` renamed the wrong collections

**Found by** an independent test that built a service from the documents, by a model.

**Symptom.** After `v1.swap_names(v2)`, `v2.swap_names(v3)` succeeded, left the live name on `v2`, and exchanged the names of `v1` and `v3`.

**Cause.** The package sent the names of its lookups, and the route took names alone.

**Fix.** The package reads both current names by ID, and sends the IDs with them. The catalog refuses a name that has another ID, so a concurrent swap or rename cannot redirect the request either.

**What remains.** Below version 23 the catalog cannot check the IDs. The package then sends the current names alone.

**Tests.** `test_swap_exchanges_the_current_names`, `TestSwapRefusesANameWithAnotherID`.

**Cost.** Two more requests per swap.
