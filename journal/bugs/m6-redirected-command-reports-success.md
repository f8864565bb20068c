# M6: after a redirect, a command reported success for nothing

**Found by** an independent test of the assumptions about outside services, by a model.

**Symptom.** Behind a load balancer that redirects to HTTPS, `tenant delete` and `tenant quota` exited with 0 and changed nothing. During a redirect to a maintenance page,
an import reported 20,000 records and stored about 16,000. The admin key went to the host of the `Location`.

**Cause.** The commands used the default redirect policy of `net/http`, which turns the request into a GET and keeps custom headers, and accepted any body with status 200.

**Fix.** `platform/httpclient` follows no redirect. A success must be JSON, and `{}` on a route without a result. An import treats anything else as a lost response: it repeats the request,
except for its first one, which fails at once and names the `Location`. The routing table's follower, which also sends the admin key, follows no redirect either.

**Rejected.** A header that identifies a node would be stronger evidence, but nodes of `7af6b8b` send none during an upgrade.

**What remains.** A front end that answers 200 with JSON is printed as the result of a route that has one, such as `tenant quota`.

**Tests.** `TestCommandsRefuseRedirectsAndPagesOfAFrontEnd`, `TestChangeRefusesTheJSONOfAFrontEnd`, `TestWriteIsRepeatedAfterTheResponseOfAFrontEnd`.

**Cost.** A command whose reads worked through a redirect now needs the final URL.
