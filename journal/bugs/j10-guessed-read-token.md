# J10: a guessed read token returned deleted records

**Found by** an independent test of the clients and keys, by a model.

**Symptom.** A read-only key of a fork read records that were deleted from the source before the fork, by counting down from its own token. That worked until the next flush.

**Cause.** A token was an offset, every offset up to the head was accepted, and a fork inherits its source's unflushed log.

**Fix.** A token has the low 22 bits of its offset and a 30-bit HMAC of the whole offset, the collection and the [history key](j7-version-with-two-meanings.md), which no client learns. The head supplies the upper bits.
Only a token that was issued for this collection is accepted.

**Rejected.** Storing a fork's first offset needs a format, and still lets a new key read what its own collection has deleted.

**What remains.** Below version 23 tokens are offsets, because nodes of `7af6b8b` must accept them.

**Test.** `TestTokensThatWereNotIssuedReadNothing`.

**Cost.** A token expires after 4 million further operations, which is 16 times the default backlog limit.
