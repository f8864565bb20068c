# A31: an update of the nil UUID changed another collection

**Found by** an independent test of the clients (`nil_uuid_update_overwrites_other_collection.py`).

**Symptom.** `PUT` on the nil UUID replaced the metadata of the collection that `new_name` named.

**Cause.** `findEntry` looks up the name if the ID is zero. In an update, that field is the new name.

**Fix.** `UpdateCollection` answers 404 for the nil UUID before it logs anything.

**Tests.** `TestNilUUIDNamesNoCollection` sends the nil UUID to every route with an ID, and fails at `PUT` without the fix. No other route
needed a change.

**Cost.** None.

**Rejected.** A change to `findEntry` would make a replay, or a replica of an earlier release, apply the same entry differently.
