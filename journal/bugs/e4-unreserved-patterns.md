# E4: compiled patterns were not reserved

**Found by** an independent test of heavy use (`regex_requests_exceed_memory_budget.py`).

**Symptom.** Gets of 642 bytes with 16 patterns each took a query node with a budget of 2 GiB to 5.7 GiB. Some got 500 instead of 429.

**Cause.** The parser and the read each compiled the patterns, and then waited for the CPU with that memory. A waiter that first ran after its
context had expired returned the context's error, which the parser turned into an internal one.

**Fix.**

- The parser drops each program once it has validated the pattern.
- A read reserves the largest size of its programs and automata before it decodes its filter.
- An automaton is no longer in a `sync.Pool`, which kept it for two garbage collections.
- A pattern far above the instruction limit is refused before it is compiled. One of 2 KiB had compiled to 2 million instructions.
- A wait that outlasts its context's deadline ends with 429, like one that reaches the work deadline.

**Tests.** `TestReadReservesTheMemoryOfItsPatterns`, `TestOversizedPatternIsRejectedBeforeItIsCompiled` and `TestWaitThatOutlastsItsContextEndsAsATimeout`.

**Cost.** One tenant evaluates at most about 250 patterns at once on a node; further reads wait. The script now peaks at 0.7 to 1.0 GiB.
