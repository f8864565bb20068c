# J17: `$bm25` missed equal words

**Found by** an independent test with public data and tools, and by a check of the assumptions about libraries, both by models.

**Symptom.** `καφες` did not find `ΚΑΦΕΣ`, NFC did not find NFD, and a soft hyphen or a direction mark hid its word. `〇`, `Ⅻ` and letters after Unicode 15 were no tokens.

**Cause.** The analyzer lowered each code point alone, kept format characters, and took letters from Go's tables, which are two versions behind those of the segmenter.

**Fix.** A second analyzer gives one token to the words of Unicode's compatibility caseless match, without their invisible characters. It also equates `’` with `'`, and `İ` with `i`, which the earlier one did and Unicode's folding does not.
Letter numbers count as letters, and so do the code points that Go does not assign yet, outside the blocks of symbols.

The switch needs `StateValidation`, because a query's terms are hashed at the gateway, and must match the index on every node:

- A query names its analyzer, and each part has one index per analyzer. So a gateway that has not yet seen the new version still gets a consistent answer.
- Compactors write the index of the active version, and mark it in the manifest.
- A search that finds an earlier index logs a flag that has the collection rewritten once.
  Without that flag, an idle collection would never have got a usable index again.

**A wrong guess.** `cases.Fold` of x/text exchanges the two cases of Cherokee, so the word is lowered first. NFKD as the final form sent every accented word through five passes; NFKC skips them for most words.

**Limits.** Below `StateValidation` the bug remains. Until Go's tables have them, the letters of Unicode 16 and 17 match only in the same case and form. A word above 4 KiB is only lowered.

**Tests.** `TestTextSearchFoldsCaseFromItsClusterVersion`, `TestTextIndexOfTheEarlierAnalyzerIsRewrittenOnce`, `TestEqualWordsHaveOneTerm` and `TestEveryCaseAndNormalFormOfALetterHasItsTerms`.

**Cost.** Before the finalization, each request with a `$bm25` reads the shard's version.
Tokenizing ASCII costs the same. Russian, Chinese and Korean take three to four times as long, and German with many umlauts and `ß` eight times: 40 to 80 ns per byte, in one run on a busy machine.
One new command, and one flag each in a collection and in a manifest entry.

**J23,** found by an independent test of this fix, by a model. The analyzer segmented before it normalized, so `CO2` missed `CO₂`, and U+200B split a word. It now normalizes the text between two spaces first, in chunks of about 4 KiB.
That alone would make `acme` miss `Acme™`, which `7af6b8b` found, so the words that the normalization joins keep their own tokens too (`TestCompatibilityCharacterContinuesItsWord`). They count in the document's length.

**Q21, a regression,** from the same test. On 600,000 documents, almost every search got 429 for 15 to 30 s after the finalization, because it built the new index in memory.
A segment that stores the earlier index now answers from it until its rewrite, and the query carries the earlier term of each word that differs (`TestKnownIssueSegmentAnswersFromItsEarlierTextIndexUntilItIsRewritten`). All 1,745 searches of the script then got 200.
The cost: J17 lasts in those segments until the rewrite, and scores of the words that differ can change with it. Keeping the earlier analyzer for the whole collection was rejected: each rewritten partition would have to store both
indexes, or build the earlier one in memory.

**A regression of that fix,** found by an independent test of it, by a model. The map had one earlier term per new term. So a Thai word with U+0E33, whose boundaries the normalization moves, missed its identical document,
and `Strasse Straße` missed `Strasse`. The query now has the terms of both analyzers, and a rewritten segment ignores those of the earlier one. The same test has both cases, and fails without it.

**The dotless `ı`,** found by an independent test of searches, by a model. `ışık` missed `Işık`, because Unicode's default folding maps `I` to `i` and keeps `ı`. The analyzer now equates all four letters
(`TestEqualWordsHaveOneTerm`). The cost: Turkish words that differ only by that dot match each other. Choosing by language would need a setting.

**A small collection kept its earlier index,** found by the same test. Its merge policy ignored the flag, so J17 lasted until its next write. That merge is now due at once
(the case `small` of `TestTextIndexOfTheEarlierAnalyzerIsRewrittenOnce`). Ignoring the earlier index of every small segment was rejected, because a large collection can have many, which is Q21.
