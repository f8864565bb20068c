# HTTP server and JSON codec

## Problem

One query plus one 4-record write may cost about 0.4 ms of CPU over all roles. A query vector arrives as 384
numbers of up to 17 digits (8 KB). `encoding/json` takes 155 µs for that vector alone.

All figures are from a shared 32-core AMD EPYC machine with a load average of about 10. Each is the range of three runs.

## Parsing a vector

`go test ./internal/gateway/jsoncodec -bench ReadVector`. The benchmark cycles through 256 vectors, so that the
branch predictor cannot learn the signs and digit counts. The `jx` row used the same input in a temporary benchmark.

| Decoder | 384 values |
|---|---|
| Numbers, `encoding/json` | 152 to 160 µs |
| Numbers, `go-faster/jx` v1.2.0 `Float32` | 100 to 113 µs |
| Numbers, `jsoncodec` | 5.5 to 5.8 µs |
| Base64, `encoding/base64`, decoding only | 2.1 to 2.3 µs |
| Base64, `segmentio/asm`, with the string scan and the finiteness check | 0.65 to 0.75 µs |

The plan was to use `jx`. It saves only a third. Using it for the structure and custom code for the vector
would read the 8 KB twice, because it gives the text of a value only after skipping it. A tokenizer of our own also
gives what the API needs anyway: strict UTF-8, and the path of the offending value in every error. The
path is assembled while the iterators unwind after a failure, so a valid request pays nothing for it.

A float32 does not need all 17 digits. The first 16 fraction digits bound the number within an interval, and if both
ends round to the same float32, that is the correctly rounded result. The digits are counted and converted eight
at a time, without a branch on the sign or the length. Exponents, integer parts of two or more digits, and intervals that contain a
rounding boundary go to `strconv`, as does the last element. Converting through float64 without the interval would round twice; the
test generates float32 midpoints to catch that. Vectors whose values mostly exceed 10 therefore parse at the speed of `strconv`.

## HTTP library

`go test ./internal/gateway -bench Request -cpu 1` runs the same handlers behind both libraries, alternately. The
figure is the CPU of the whole process: a minimal client, both ends of a loopback socket, the gateway, the query
service on 60 rows, and an in-memory log. Only the differences are the libraries'.

| | fasthttp v1.68 | net/http |
|---|---|---|
| Filtered top-10 query | 62 to 67 µs, 24 allocations | 82 to 88 µs, 53 allocations |
| Upsert of 4 records | 74 to 79 µs, 21 allocations | 86 to 96 µs, 49 allocations |

fasthttp saves about 33 µs per query and write, 8% of the budget, and is the choice. It has no HTTP/2; the Python and
JavaScript clients work over HTTP/1.1. The net/http adapter was in `benchmark_test.go` until `2bdf218`, which
[left fasthttp only the header](hot-path.md#the-connection-loop-and-batched-polls).

In a profile of the query, system calls take 35%, the query service 23%, parsing 10% and rendering 10%.
Routing, authentication, the deadline and metrics together take about 3%. What remains to gain here is about 10 µs.

Reading fasthttp's source showed four behaviours that `server.go` has to handle:

- By default it buffers a body before the handler can refuse it. With `StreamRequestBody` it reads 8 KiB, but then
  parses any unread remainder as the next request. A refused body is therefore discarded, or ends the connection.
- Closing a socket with unread input resets it, and the Python client, which sends its whole body before it reads,
  would see a connection error instead of 413. The server half-closes and discards input for up to 5 s.
- Its worker pool and its `Date` header each leave a sleeping goroutine, which `testing/synctest` refuses.
- Its shutdown tests for idleness and closes in two steps, so it can close a connection whose request has just started.
  Our accept loop makes that transition with one compare-and-swap.

## Memory in flight

The first version gave each tenant half of the node's budget. Review showed that two tenants that announce large
bodies and send them slowly would then block all others for a minute. Now a tenant may hold no more than remains
free: one gets a half, two a third each, and a newcomer always finds room. This was not measured under load.

## The collection's `schema` field

The first version omitted `schema`, which both clients parse without. A test with the official Python client then showed
that `modify(configuration=...)` raises after the request succeeds, unless the schema has a vector index. The response now
has a constant schema per space with only that index; nothing more is stored per collection.
