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
`TestNonWordClassKeepsItsRanges` covers logged patterns. It showed that a first version changed the meaning of `[\x00-\W]`.

## Patterns above 10,000 instructions

**Symptom.** `large_pattern_is_refused.py` got 400 for eleven `a{1000}b`. Earlier releases have the same limit. Chroma 1.5.9 accepts `(?:a...){1000}` with up to 327 letters;
six other operands reached its limit with fewer repetitions.

**Cause.** The limit stood in for three things that did not depend on a program's size.

| Assumption | Now | Test that fails without it |
|---|---|---|
| A program takes at most 2 MiB | The parser only counts the instructions of a large one. A read reserves 256 bytes for each, and then compiles under its meter | `TestReadReservesTheMemoryOfALargeProgram` |
| The lazy DFA need not stop within a document | It stops at the meter's first error. Before, it simulated each of 100,000 distinct runes after a cancellation | `TestAutomatonStopsWhenItsMeterFails` |
| Every node can fold every pattern | A delete with a larger program logs IDs, never its filter | `TestDeleteWithALargeProgramLogsOnlyIDs` |

Compilation cannot yield, so one filter has at most 500,000 instructions (`TestInstructionLimitAppliesToAllPatternsOfAFilter`).

**Check of [E4](e4-unreserved-patterns.md).** Its script peaked at 1,045 MiB (`916ecbd`: 640), against its limit of 3,072, in one run each on an overloaded machine. With either of two patterns of 490,000
instructions it peaked at 769 and 1,406 MiB; `916ecbd` took 1,799 MiB to refuse the second. The other tenant had no error.

**Cost.** A large pattern is simplified twice per read, and reserves up to 122 MiB. A delete by such a pattern gets 413 above 256 MiB of IDs.
During an upgrade, a query node of an earlier release answers 400 to it.
