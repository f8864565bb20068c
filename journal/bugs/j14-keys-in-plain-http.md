# J14: nodes took keys in plain HTTP on any address

**Found by** a model's review of the limits that the manual admitted. No script showed it.

**Cause.** Only `--no-auth` and `--allow-reset` checked the address. A forgotten `--tls-cert` gave a working API, on which every key crossed the network unencrypted. The diagnostics port asked for the admin key in the same way.

**Fix.** Beyond loopback, both need `--allow-plain-http`, with which the operator states that a proxy ends TLS or that the network encrypts.

| Port | Without the flag |
|---|---|
| The API without `--tls-cert` | The node refuses to start, because it could answer no request |
| Diagnostics | Probes work. Other paths get 403 without a request for the key, except on a connection to a loopback address, as from a tunnel or a local proxy. Refusing to start would have stopped every deployment that follows the manual |

The Kubernetes manifests set the flag. A client can still send its key to a port that refuses it, and the diagnostics port still has no TLS of its own.

**Tests:** `TestPlainHTTPBeyondLoopbackNeedsItsFlag`, `TestOtherHostsCannotUseTheAdminKeyInPlainHTTP`. **Cost.** One upgrade step.
