# Q18: a request's body was answered as the next request

**Found by** an independent comparison of the code with the standards that it assumes, by a model.

**Symptom.** One request with `Content-Length : 12` or `Transfer-Encoding: identity` got two responses. The connection also stayed open after both length headers, chunks in HTTP/1.0 and `Connection: Close`, and a missing or repeated `Host` got 200.

**Cause.** The gateway took the framing from fasthttp's header parser, which is more tolerant than RFC 9112.

**Fix.** `checkFraming` reads the raw header lines. It refuses those requests and folded lines with 400, which closes the connection, and finds `close` in any list of options.

**Test.** `TestAmbiguousOrLastRequestEndsTheConnection`.

**Cost.** One more pass over the header. A client that omits `Host` in HTTP/1.1 gets 400.

## The kernel's side of the same comparison

**System call filters.** systemd's `@system-service` kills a process for `adjtimex` and `mincore`. Both calls are optional, but no other call gives their answers, and a kill cannot be caught.
Under any filter, a child process now makes each call first (`seccomp.IsCallSafe`). If it dies, the clock counts as not synchronized by NTP, and pages as not resident. That costs one short process per call.
`TestClockIsUnsynchronizedUnderAFilterThatKillsForAdjtimex` and `TestNoPageIsResidentUnderAFilterThatKillsForMincore` install real filters.

**Pages of 64 KiB.** Overflow memory replaces the pages of a block of 16 KiB, which would zero its neighbors. Such a host now has no overflow memory, so a read that needs it fails over as when it is used up.
`TestBlockThatSharesAPageGetsNoOverflowMemory` sets the page size in the process; it has not run on such a kernel.
