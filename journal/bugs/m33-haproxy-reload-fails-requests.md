# M33: a reload of HAProxy failed requests

**Found by** an independent test of rolling restarts, by a model. Release `7af6b8b` has it too.

**Symptom.** Beside eight threads of `chromadb.HttpClient`, 12 reloads failed 2 to 5 of about 7,000 upserts with an unknown outcome. The manual needs a reload to add a server or take one out.

**Cause.** Since 2.4, a stopping HAProxy closes idle client connections at once, while a client can be sending on one.

**Fix.** `option idle-close-on-response`. The same load then failed 0 of 22,333 writes in three runs.

**Test.** `clients/haproxy_reload_closes_idle_connections.py` fails without the option.

**Cost.** The old process stays for up to `timeout client`, and routes one more request per connection by its old server list.

## What remains

An independent test of the fix, by a model, found that the old process also runs no health checks. If a node falls silent within that minute, the requests that it gets that way wait for 60 s and fail:
7 to 11 of 24 in each of six runs, and none without the option. `clients/stopping_haproxy_routes_to_paused_node.py` shows it. The fix stays, because the earlier failures needed no fault, and came with most reloads.

Two alternatives were rejected by reading. With `grace` and `Connection: close`, connections that are idle throughout would still meet their close. Passing the request to the new process's internal frontend could repeat a write, because that frontend serves reads.
