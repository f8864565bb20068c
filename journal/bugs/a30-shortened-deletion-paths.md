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

**Cost.** Scripts must omit a trailing slash in a `DELETE`.

**Follow-up.** An independent test of the fix deleted `main` through the name `main?v2`, whose query has no slash
(`question_mark_in_last_name_deletes_prefix.py`). No `DELETE` route has a parameter, so any query now gets 400, also an empty one. Two new cases of
`TestUnescapedNameDoesNotDeleteItsParent` fail without this.

## Tenants and keys

With the admin key, Python's `delete_database("..")` and Rust's `delete_collection("../../../../acme")` still send the deletion of a tenant, and
`delete_collection("../../../keys/ID")` that of a key. Neither client has a method that deletes a tenant or key.

**Tried twice, and undone.** `0a45816` answered 400 on these two routes to a `User-Agent` that starts with `Chroma `. Python's client writes its
`User-Agent` into the caller's header dictionary, and `httpx.Client(headers=...)` with that dictionary sends the same bytes. A program that follows the
documents of both releases, as the conformance tests do, could no longer delete a tenant. Users gained little, because a name such as
`../../acme/databases/main` still deleted any database.

## What no server can fix

These requests were captured on a loopback socket. Each pair of calls sent identical bytes, and no other request.

chromadb 1.5.9, `delete_database("main", "acme")` and `delete_collection("..")` (`python_client_dot_segment_deletes_parent.py`):

```http
DELETE /api/v2/tenants/acme/databases/main HTTP/1.1
Host: 127.0.0.1:18900
Accept: */*
Accept-Encoding: gzip, deflate, zstd
Connection: keep-alive
x-chroma-token: KEY
Content-Type: application/json
User-Agent: Chroma Python Client v1.5.9 (https://github.com/chroma-core/chroma)
```

Rust's `chroma` 0.15.0, `delete_collection("memories")` and `delete_collection("memories#2")` (`fragment_in_name_deletes_parent.py`):

```http
DELETE /api/v2/tenants/acme/databases/main/collections/memories HTTP/1.1
x-chroma-token: KEY
accept: */*
user-agent: Chroma Rust Client v0.15.0 (https://github.com/chroma-core/chroma)
host: 127.0.0.1:18901
```

Take two programs that differ only in that call. The server has the same state and receives the same bytes from both, and must delete for the first.
No reply separates them either: the URL library has dropped the name before the request is sent, so a redirect or a retry starts from the shortened URL.

| Remaining option | Why it was not built |
|---|---|
| Refuse to delete a database that has collections, or require the admin key | Breaks the valid `delete_database`, whose callers have no other method |
| Use the connection's history: Python's `HttpClient` starts with `GET /auth/identity`, and `AdminClient` does not | Both can share a session, an idle connection is replaced, and a proxy mixes clients on one connection |

Keeping the deleted data was rejected at first too, because the deletion still happens and a backup can undo it. A backup lacks the last hour,
so the [recycle bin](../decisions/recycle-bin.md) now keeps it. The script restores the database and the tenant, and reads the record with the old key.
