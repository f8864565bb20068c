# A6: patterns had another meaning than in Rust

**Found by** an independent test of search results (`regex_repetition_read_as_text.py`).

**Symptom.** `\d{3, 5}`, `\d{04}` and `[]-a]` got 200 and matched other rows than in Chroma. A delete with `$not_regex` removed records that it should keep.

**Cause.** `translatePattern` copied whatever it did not know to Go's parser, which reads a malformed repetition as text.

**Fix.** `rewritePattern` parses a client's pattern by the grammar of Rust's `regex-syntax`, and either refuses it or spells it so that
the unchanged translation gives Rust's meaning. That spelling is what other nodes and the log receive. `Decode` does not rewrite, so
logged entries keep their meaning, and nodes of earlier releases read new patterns correctly.

**Check.** About 422,000 generated patterns, and every name of a script or category, ran on 196 documents here and in the `regex` crate 1.13.

| Outcome | Patterns |
|---|---|
| Both accept, with the same matches | 235,024 |
| Both accept, with different matches | 0 |
| Both refuse | 181,276 |
| Only Rust refuses (those inspected: very large repetitions, and the empty category of surrogates) | 47 |

The others get a documented 400 here. The first run showed one more difference: Go has no case folding table for `\p{LC}`, and so
missed U+0345 under `(?i)`. That combination is now refused.

**Unicode tables (W7, found by reading).** Go 1.26 has Unicode 15 and Go 1.27 has Unicode 17, so two builds could fold a logged
`\w` differently. A delete whose pattern uses a Unicode class, a word boundary or the flag `i` now always logs IDs. Copying the tables
into the project would not suffice, because `regexp/syntax` folds case with those of the standard library.
A pattern that an earlier release logged still depends on the tables until it is compacted; both releases used Go 1.26.

**Tests.** `TestStoredPatternHasTheMeaningOfTheRustPattern`, `TestPatternThatGoWouldReadDifferentlyIsRejected` and
`TestPatternThatDependsOnUnicodeTablesIsNeverLogged` fail without the fix. `TestPatternLoggedByAnEarlierReleaseKeepsItsMeaning` covers old entries.

**Cost.** Patterns that Rust refuses, such as `a{,2}`, an unescaped `{` and `[\w-.]`, now get 400. A delete that depends on Unicode tables
needs `limit` above 256 MiB of IDs, and logs up to that much instead of 32 MiB.

**A regression.** An independent test of this fix found refused patterns that `e462288` had answered (`patterns_within_limits_are_refused.py`).
`\p{LC}` under `(?i)` is now spelled as its three categories, which Go folds. A hyphen in a class is escaped only after a leading `]` or before `\W`.
Test: `TestPatternWithManyClassesIsAccepted`. The comparison with Rust's crate was not run again.
