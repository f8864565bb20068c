# M15: HAProxy 3.3 and later could not reach nodes with TLS

**Found by** an independent test of the assumptions about outside services, by a model.

**Symptom.** Every request whose `Host` was not a name of the nodes' certificates got 503, and marked a node down.

**Cause.** From 3.3 on, HAProxy sends the `Host` header as the SNI by default, and then verifies the certificate against that instead of `verifyhost`.

**Fix.** The configuration sends the certificate's name as the SNI.

**Test.** `TestHAProxySendsTheCertificateNameAsTheSNI`, which also fails without the fix on 2.6. All tests of the configuration passed on 2.6.12 and on a build of 3.4.0. CI has only the former.

**Cost.** None.
