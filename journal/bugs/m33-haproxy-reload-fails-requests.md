# M33: a reload of HAProxy failed requests

**Found by** an independent test of rolling restarts, by a model. Release `7af6b8b` has it too.

**Symptom.** Beside eight threads of `chromadb.HttpClient`, 12 reloads failed 2 to 5 of about 7,000 upserts with an unknown outcome. The manual needs a reload to add a server or take one out.

**Cause.** Since 2.4, a stopping HAProxy closes idle client connections at once, while a client can be sending on one.

**Fix.** `option idle-close-on-response`. The same load then failed 0 of 22,333 writes in three runs.

**Test.** `clients/haproxy_reload_closes_idle_connections.py` fails without the option.

**Cost.** The old process stays for up to `timeout client`, and routes one more request per connection by its old server list.
