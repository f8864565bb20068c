# F47: the JavaScript client got 400 for most floats from 2^63 to 1e21

**Found by** an independent test of the clients, by a model. Chroma and `e462288` accept those values.

**Cause.** `JSON.stringify` prints such a float as an integer padded with zeros. Since [the fix of A5](a5-rounded-integers.md), an integer that would be rounded is refused.

**Fix.** The body cannot decide it: Python sends the same bytes for the integer 18446744073709552000, and a delete by it would remove the records of 2^64. The header can: `fetch` adds `Sec-Fetch-Mode`, and JavaScript has only that float.
With the header, exactly the text that `JSON.stringify` gives a float is accepted. Any other inexact integer still gets 400. The client 3.x on Node.js 20 sends the header, and has no `User-Agent` of its own.

A test of the fix, by a model, found that `[2 ** 62, 0.5]` still got 400. The integers of an array with a float now follow the same rule.

**Limits.** A runtime that omits the header still gets 400. A program that passes another language's JSON through `fetch` has such a text read as JavaScript would read it.

**Test.** `TestLargeFloatsOfJavaScriptAreAcceptedOnlyFromFetch`.

**Cost.** One lookup of a header.

## Why the header stays

A review, by a model, noticed that the fix had deleted `javascript_large_floats_are_refused.py`, whose request has no such header and still gets 400.

Chroma 1.5.9 needs no header, because it rounds every such integer. It stored 18446744073709552000 and 18446744073709552001 as one float, and a filter by
18446744073709552002 returned both records. That is A5. It refused a filter by 9223372036854776000, which it had stored.

Without the header, JavaScript's 2^64 and Python's integer 18446744073709552000 are the same request. Storing a float64 changes the second value by 384, so any rule
that accepts the request as a float stores a wrong value for one sender. Only a type for integers beyond int64 would serve both, because each could read its own text back.
That is a new type in the log, the postings, the sort keys and the filters, and was not built.

**Open.** The script is restored as an expected failure, and also compares the stored value. With `--node` it sends the request through the `fetch` of Node.js, which
`7af6b8b` refuses and the fix accepts. No other runtime was tested.

## M29: the rule for arrays is reverted

**Found by** an independent test of the clients, by a model.

**Symptom.** With `t = 1700000000123 * 1e6`, JavaScript stored `[t, 0.5]`. `$contains: t` missed the record, and a delete by `$not_contains: t` removed it. No release has that bug.

**Cause.** The array stored the float 1700000000123000064, and the filter read the same text as the int64 1700000000123000000.

**Fix.** Such an array gets 400 again, so one text has one value everywhere. A float outside int64 is still accepted in an array.

**Rejected.** An operand that matches both values would also match the stored integer 1700000000123000064, which is A5.

**Test.** `TestLargeFloatsOfJavaScriptAreAcceptedOnlyFromFetch` now expects the 400, and filters by each array that is accepted.
