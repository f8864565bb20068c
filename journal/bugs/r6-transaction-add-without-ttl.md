# R6: a transaction's add could not be exempted from the TTL

Found by two independent tests, of clients' records and of the life cycle of records, by a model. `"logvec:expires_at": null` got 400 in a commit, although the route `add` accepts it.

The check for null values exempted that key, but not the hidden copy that the parser adds. It now exempts both, which also admits `logvec:literal:expires_at`.

Test: `gateway` `TestAddInATransactionCanOmitTheTTL`.
