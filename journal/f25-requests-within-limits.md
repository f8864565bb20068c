# F25: requests within the documented limits were refused

**Found by** an independent test of the clients (`requests_within_limits_are_refused.py`).

| Request | Cause | Fix |
|---|---|---|
| 5,461 records of 24 KiB | 20 bytes of framing per record counted against the 128 MiB | Only IDs and values count |
| An `$or` of 4,096 conditions | The `$or` counted too | Only leaves count |
| A pattern with 25 `\W` | Each expanded to 13 KiB of ranges | Outside brackets it is the negation of the short class of `\w`, which parses to the same ranges |

**Test.** `TestRequestsAtTheDocumentedLimitsAreAccepted`.

**Cost.** A batch can be 2 MB larger. During an upgrade, a node of an earlier release answers 400 to such a pattern; it is never logged.

**Not changed.** A pattern still has at most 10,000 instructions, which bounds the time per byte, and at most 19 `\W` within brackets. Both are now documented.

**Regressions.** An independent test of the fixes found valid patterns that the rewriter refused (`patterns_within_limits_are_refused.py`).
The limits of the flag `i` outlasted its group and `(?-i)`; they now follow its scope (`TestLimitsOfTheCaseFlagEndWithItsScope`).
Escaping the hyphen of `[0-9-_]` took a pattern above 2 KiB; after a range of plain ASCII characters it stays unescaped (`TestHyphenAfterARangeDoesNotLengthenThePattern`).
The script's last case, 20 `[\W_]`, still gets 400.

**Completion.** Within brackets, `\W` is now eleven categories and the remaining ranges, and the limit on the translated length is gone. The slowest such pattern
found, 1,020 `\W` in one class, compiles in 0.3 s on a shared machine. `TestPatternWithManyClassesIsAccepted` fails without the change, and
`TestNonWordClassKeepsItsRanges` covers logged patterns. It showed that a first version changed the meaning of `[\x00-\W]`. The limit of 10,000 instructions remains.
