# J21: a fork had old settings and newer records

**Found by** an independent check of catalog histories for linearizability, by a model, in 5 of 234 histories without faults.

**Symptom.** A fork had a record that was written after a change of the metadata, and the metadata from before it. With a removed TTL, it then expired records that were meant to be permanent.

**Cause.** The client copied the attributes before it locked the source's writes, and the catalog stored that copy.

**Fix.** From `StateValidation`, `Apply` gives the fork the source's present metadata and configuration, and returns those that differ. It cannot read an attribute above 512 bytes, so the change of one refuses the command, and the client starts again.
Refusing every change was rejected, because a client that keeps modifying a collection would starve its forks.

At lower versions the client reads the attributes again under the lock. Settings and records then match, but the fork can appear with settings that were replaced just before.

**Test:** `TestForkHasTheAttributesOfItsRecordsTime`.

**Cost.** One optional field in the command and in its result. Until the finalization, the source's writes wait for two more reads. A fork beside constant changes of large attributes can reach its deadline.
