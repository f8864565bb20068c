# M7: HAProxy answered 400 for a write that was applied

**Found by** an independent test of the connectors, by a model.

**Symptom.** A client that closed its sending side after the request got HAProxy's own 400 for over 200 of 300 stored upserts.

**Cause.** With `option abortonclose`, HAProxy reports a close as 400, also after it has forwarded the request.

**Fix.** The backend for writes answers with the 502 of a lost response instead. A malformed request still gets 400 from the frontend.

**Test.** `TestHAProxyReportsAnUnknownOutcomeAfterAHalfClose`.

**Cost.** None.
