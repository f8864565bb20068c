# Q13: renewed credentials of an AWS profile were never read

**Found by** an independent test of the assumptions about outside services, by a model.

**Symptom.** After an agent had rewritten the session token in the shared credentials file, every request still had the old one, and nothing was flushed.

**Cause.** The client invalidated the SDK's cache, but the SDK reads a profile's keys once, into a static provider.

**Fix.** A refusal of the credentials loads the configuration again, at most once per second. That includes a deleted access key, which rotation causes.

**Test.** `TestRewrittenProfileIsReadAfterARefusal`.

**A missed case.** An independent test of the fix, by a model, emptied the file for 3 s after the expiry, as `command > credentials` does. That load selected the instance role, whose failure
is no refusal of the store, so the node sent no request until a restart. A failure to retrieve credentials now loads the configuration too (`TestProfileIsReadAgainIfAReloadHasFoundItEmpty`).
By reading, a machine whose instance role works keeps that role after such a load.

**Cost.** With wrong credentials from the SDK's chain, each request is sent twice.
