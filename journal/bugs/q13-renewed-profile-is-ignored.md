# Q13: renewed credentials of an AWS profile were never read

**Found by** an independent test of the assumptions about outside services, by a model.

**Symptom.** After an agent had rewritten the session token in the shared credentials file, every request still had the old one, and nothing was flushed.

**Cause.** The client invalidated the SDK's cache, but the SDK reads a profile's keys once, into a static provider.

**Fix.** A refusal of the credentials loads the configuration again, at most once per second. That includes a deleted access key, which rotation causes.

**Test.** `TestRewrittenProfileIsReadAfterARefusal`.

**Cost.** With wrong credentials from the SDK's chain, each request is sent twice.
