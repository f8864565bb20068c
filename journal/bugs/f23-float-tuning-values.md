# F23: one float tuning value broke the Rust client's listings

**Found by** an independent test of the clients (`float_tuning_value_breaks_rust_listing.py`).

**Symptom.** After `hnsw:search_ef: 100.0`, the Rust client could not decode any listing of that database.

**Cause.** Every tuning field accepted any number that is not negative, and `embedding_function` any object. Both were returned as written.

**Fix.** An integer field is converted exactly or gets 400. An embedding function needs a type that the client knows, and a `known` one needs a name;
a missing `config` becomes `{}`. Stored configurations are converted when they are returned or modified, and an invalid value there reads as the default.

**Tests.** `TestSettingsAreConvertedToTheTypesOfTheClientsOrRejected` and `TestInvalidSettingsOfEarlierReleasesAreCorrected`.

**Cost.** Each returned collection's configuration is parsed and encoded again.
