# Q25: a commit without IDs listed the whole collection

**Found by** a review of transactions, by a model, and then shown by a test.

**Symptom.** A commit with a read token, but with neither operations nor `read_ids`, read every ID if an expiry or a delete by filter had followed the token. Its answer was right.

**Cause.** `requireUnremoved` passed its nil IDs to a selector, for which nil is no restriction.

**Fix.** It returns at once without IDs, at no cost.

**Test.** `TestCommitWithoutIDsReadsNoRecord` fails without the fix.
