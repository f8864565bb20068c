# Filter semantics

The filter of a very large delete is stored in the log ([delete-by-filter.md](delete-by-filter.md)), and every fold evaluates it again. A filter that
matches differently from Chroma deletes the wrong records, and one that fails to decode blocks its collection.

**Numbers.** Converting an int64 to float64 makes neighbouring nanosecond timestamps equal, and truncating a float
makes 1 equal 1.5. Equality therefore uses a canonical key, in which a float that holds an int64 exactly becomes that
integer. Postings and `$in` sets use the same key, so they cannot disagree with a scan. Ranges compare the integer part
and then the fraction. The test compares both with `math/big`. Matching a record against 5,000 `$in` values takes 94 ns
and no allocation (one run on a shared machine).

**Regular expressions.** Chroma uses Rust's `regex`, whose `\w`, `\d`, `\s` and `\b` are Unicode-aware. Go's are ASCII.

| Option | Result |
|---|---|
| Pass the pattern to `regexp` | `\bcaf\b` matches "café". `[a-z&&[^aeiou]]` compiles, with another meaning |
| A backtracking library | Not built: one tenant's pattern could take exponential time in every fold |
| Rewrite the classes, and simulate the NFA for `\b` | Chosen |

The classes are rewritten as text. `\b` cannot be, because Go has no lookaround, so a pattern with `\b` runs on a small
linear-time simulation of Go's compiled program, and only for documents that have a non-ASCII byte. A fuzz target compares
the simulation with `regexp` on ASCII input. Syntax that Go would accept with another meaning is refused with 400.

The classes follow the Unicode tables of the Go release, so a pattern that uses them is never logged
([a6-regex-read-as-text.md](../bugs/a6-regex-read-as-text.md)).
