# logvec's own clients

## Problem

Chroma's Python client takes 1.3 to 2.3 ms of CPU per call, which is more than the server takes to answer it. Its asyncio client sends the first tenant's key for every other tenant,
and a new client, which each key needs, costs 80 ms. The package `logvec` wrapped that client, so it had the same costs, and neither search nor asyncio.
The goal was half of Chroma's CPU per query and per upsert.

## The HTTP library

Each library sent the same prepared query of 384 dimensions 300 times to `logvec up` on loopback, in three alternating runs on two shared cores. The figures are the client's CPU time in ms.

| Library | CPU per request | Remark |
|---|---|---|
| httpx 0.29 | 0.79–0.83 | Over half of Chroma's whole call |
| httpx, asyncio | 1.55–2.01 | |
| urllib3 2.8 | 0.36–0.40 | Built first |
| `http.client` | 0.19–0.26 | Chosen for `Client`. It has no pool |
| aiohttp 3.14 | 0.27–0.42 | Chosen for `AsyncClient` |
| pycurl 7.49 | 0.10–0.11 | 18 MB, with its own TLS library, so it takes no `ssl.SSLContext` |
| pyreqwest 0.17 | 0.09–0.13 | One library for both clients, but young, and before version 1 |

The guess that urllib3 would leave enough margin was wrong. With it, the whole client took 0.43 to 0.50 of Chroma's CPU per query, and 0.44 to 0.48 per upsert.
A stack of idle `http.client` connections brought that to 0.36–0.37 and 0.32–0.35, and removed a dependency. It also separates the connection from the request,
so the client knows exactly whether a failed attempt has sent anything. pycurl would save about 0.1 ms more.

aiohttp repeats a PUT or DELETE after the loss of a reused connection. The repetition of an applied delete gets 404, and the client would have reported that nothing was applied.
A middleware replaces the errors that cause it.

## One definition for both clients

| Option | Verdict |
|---|---|
| Generate the blocking source from the asynchronous one | It needs a build step, and commits a copy |
| Run an event loop in a thread | It adds two thread switches per call, and does not survive a fork |
| Coroutines that a blocking connection never suspends | Chosen. One `send(None)` runs such a coroutine. A descriptor with two overloads gives each class its types |

The wrapper of chromadb is a third connection under the same retry rules, and calls the same route definitions.

## JSON

orjson is several times faster than `json`, but writes NaN as `null`, which would remove a metadata key. So a body that contains `null` is encoded again by `json`, which refuses NaN.
Top-level fields that are `None` are omitted, so the usual body has no `null`. Vectors are base64, except in `$knn`, where the server takes only numbers.

## TypeScript

The package uses `node:http`, because `fetch` hides whether a failed request was sent and resolves `%2E%2E` in a path. `fetch` was not measured. The client takes 0.31 to 0.38 of the CPU of Chroma's per query, and 0.23 to 0.32 per upsert.
It has its own small JSON encoder: `JSON.stringify` writes NaN as `null`, omits `undefined`, which widens a filter, and prints a large float as an integer that it does not equal.

The retry rules had to be written a second time. To keep the two equal, one test suite drives all three clients, the TypeScript one through a pipe.

## What an error cannot know

A first version of the random fault test replayed every request at its end, including those that its proxy had refused in the server's name. The server applied them, because a refusal does not use up a key.
A cancellation after every refusal would close that, but it costs each conflict a write to the log, and fails exactly when the refusal was 404, 429 or 503. So the client cancels only after an attempt
that it has seen fail, and the manual says that a refusal describes only the copy that it answers.

## The provider for mem0

The goal was a recall@10 of 0.53 on LoCoMo, where the provider `chroma` has 0.455. With a collection per conversation the provider has 0.551. With all ten in one collection it has 0.529, just below the goal.
The likely cause is that BM25 counts tokens over the whole collection, where a speaker's name is rare, although it is in half of that conversation's turns.

mem0 adds the vector's similarity to the keyword score, so the space changes the order. The guess that `l2`, whose similarities are closer together, would do better was wrong: it gave 0.518 in one collection.
It would also put the scores of long, unnormalized vectors below mem0's threshold. New collections use `cosine`.

| Payload as metadata | Verdict |
|---|---|
| The whole payload as one JSON string, beside copies for filters | It doubles the size, and a process that still uses the provider `chroma` would leave the string stale |
| Only flattened keys | It cannot restore empty lists, `None` or keys with a dot |
| Plain values under their keys, and the others as JSON | Chosen. A collection of the provider `chroma` is valid as it is |

The server has no negation and no test of existence. The provider moves `NOT` down to the comparisons, and stores a list of each payload's paths. The complement of a range, and a substring of a metadata value, remain inexpressible, and raise an error.

## A cancelled task

The first version recorded a write as abandoned when its task received `CancelledError`. An independent test showed that `task.cancel()` followed at once by a delete ran the delete first, so a delayed upsert recreated the record.
Each write is now registered before it is sent, with its task's count of cancellations. aiohttp's timeout also cancels the task for a moment, so the next write yields once before it trusts that count.
Three more runs on that code gave 0.30 to 0.44 of Chroma's CPU per query in Python, and 0.26 to 0.44 in TypeScript. Upserts took 0.24 to 0.38, and 0.17 to 0.31.
