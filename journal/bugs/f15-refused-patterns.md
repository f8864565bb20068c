# F15: valid Rust patterns got 400

**Found by** an independent test of search results (`regex_script_names_refused.py`).

**Symptom.** `\p{Script=Greek}`, `\p{Canadian_Aboriginal}`, `\d{2}{2}` and `^([0-9]{1,40},?){1,30}$` got an undocumented 400.

**Cause.** Go's parser has no `name=value` form and no script codes, and does not find script names of several words. It also refuses stacked
repetitions, nested counts whose product exceeds 1,000, and non-ASCII group names.

**Fix.** The rewriter of [a6-regex-read-as-text.md](a6-regex-read-as-text.md) resolves property names, lists the ranges of the scripts that
Go does not find, groups stacked repetitions, splits a nested count into a concatenation, and drops group names.

**Test.** `TestStoredPatternHasTheMeaningOfTheRustPattern`.

**Cost.** The rewritten pattern must fit the 2 KiB that earlier releases decode. Scripts that are newer than the build's Unicode tables get 400.
