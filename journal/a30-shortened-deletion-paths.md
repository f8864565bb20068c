# A30: deleting the name `..` deleted its parent

**Found by** an independent test of the clients (`dot_segment_name_deletes_parent.py`). The same test noticed by reading that the Rust
client escapes no name.

**Symptom.** `deleteCollection({name: ".."})` deleted the database, and `deleteDatabase` with the admin key deleted the tenant. So did a
deletion below the unescaped tenant name `acme?2`, for the tenant `acme`.

**Cause.** The JavaScript and Rust clients resolve `D/collections/..` to `D/`, and the router ignored a trailing slash. An unescaped `?`
turns the rest of the path into a query, which the router ignored too.

**Fix.** A `DELETE` gets 404 if its path ends with a slash, as from Chroma, and 400 if its query has a slash. A client never sends what
follows `#`, so new tenant names cannot contain `#`, `?`, a backslash or percent-encoding.

**Tests.** `TestUnescapedNameDoesNotDeleteItsParent` and `TestTenantNameWithURLSyntaxIsRefused` fail without the fix.

**Cost.** Scripts must omit a trailing slash in a `DELETE`. Two cases remain, because their requests equal a valid deletion: the Python
client removes the trailing slash after `..`, and the Rust client cuts a path at a `#` in a name that its caller passes.

**Rejected.** Refusing `DELETE T` with the `User-Agent` of a Chroma client stopped Python's `delete_database("..")`, but broke the
conformance tests. That client writes its `User-Agent` into the caller's header dictionary, so a program that shares the dictionary could
not delete a tenant.

**Follow-up.** An independent test of the fix deleted `main` through the name `main?v2`, whose query has no slash
(`question_mark_in_last_name_deletes_prefix.py`). No `DELETE` route has a parameter, so any query now gets 400, also an empty one. Two new cases of
`TestUnescapedNameDoesNotDeleteItsParent` fail without this. `fragment_in_name_deletes_parent.py` and `python_client_dot_segment_deletes_parent.py`
show the two remaining cases.
