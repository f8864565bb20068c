# F47: the JavaScript client got 400 for most floats from 2^63 to 1e21

**Found by** an independent test of the clients, by a model. Chroma and `e462288` accept those values.

**Cause.** `JSON.stringify` prints such a float as an integer padded with zeros. Since [the fix of A5](a5-rounded-integers.md), an integer that would be rounded is refused.

**Fix.** The body cannot decide it: Python sends the same bytes for the integer 18446744073709552000, and a delete by it would remove the records of 2^64. The header can: `fetch` adds `Sec-Fetch-Mode`, and JavaScript has only that float.
With the header, exactly the text that `JSON.stringify` gives a float is accepted. Any other inexact integer still gets 400. The client 3.x on Node.js 20 sends the header, and has no `User-Agent` of its own.

A test of the fix, by a model, found that `[2 ** 62, 0.5]` still got 400. The integers of an array with a float now follow the same rule.

**Limits.** A runtime that omits the header still gets 400. A program that passes another language's JSON through `fetch` has such a text read as JavaScript would read it.

**Test.** `TestLargeFloatsOfJavaScriptAreAcceptedOnlyFromFetch`.

**Cost.** One lookup of a header.
