# E9: overlong names in a path filled the log nodes' memory

**Found by** an independent test of the clients (`long_database_names_fill_log_node_memory.py`).

**Symptom.** Creations in a missing database with a name of 15,000 bytes took an empty log node to 1,323 MiB.

**Cause.** Names were validated only in bodies. The command was logged, and every replica kept its error, which quotes the name, for 15 s.

**Fix.** A tenant, database, collection or key in a path gets 400 above 512 bytes, or if it is not UTF-8. The script then peaked at 70 MiB,
and with names of 512 bytes at 368 MiB (one run each).

**Tests.** `TestInvalidNameInPathIsRefusedBeforeTheLog` fails without the fix.

**Cost.** Such names get 400 instead of 404. Recorded results are still bounded by size and age, not by a total.

**Rejected.** A shorter error or a byte limit on the recorded results would change replicated state in a rolling upgrade.
