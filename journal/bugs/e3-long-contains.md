# E3: a long `$contains` held every CPU slot

**Found by** an independent test of heavy use (`long_contains_holds_all_cpu_slots.py`).

**Symptom.** Five gets ran for 140 s after their clients had left, and other tenants got 429.

**Cause.** `bytes.Contains` is quadratic for a long periodic text, and cannot yield.

**Fix.** It now gets at most 128 bytes, of a text or of a pattern's literal prefix. A longer text is then searched by Rabin-Karp with
a random base, which is linear, needs no memory, and charges the meter as it goes.

Compilation had the same mistake: Go folds the case of a range character by character, so `(?i)` and 1,000 `\S` took 5 s in one step.
`\S` is now a negated short class. A pattern with more than 32 classes like `[\s\S]` after that flag gets 400
(`TestPatternThatTakesSecondsToFoldIsRejected`). The slowest pattern found now takes about 0.2 s on a shared machine.

**Tests.** `TestSearchForAPeriodicTextIsLinearAndYields` fails without the fix. `TestLongTextMatchesLikeTheStandardLibrary` checks the answers.

**Cost.** A few nanoseconds per byte of a document that has the first 128 bytes of the text, but not the rest at that position.

**Rejected.** Knuth-Morris-Pratt needs a table of four times the text, which would have to be reserved.

**A regression.** That limit refused patterns that `e462288` had answered (`patterns_within_limits_are_refused.py`, an independent test of this fix).
Folding cannot change a class with `\S`, so after 16 of them the flag is cleared for each further one. `\W` now consists mostly of categories, which fold quickly.
Test: `TestPatternWithManyClassesIsAccepted`. Still refused under `(?i)`: 33 explicit ranges as wide as `[\x{80}-\x{10FFFF}]`, and a pattern that these spellings take above 2 KiB.
