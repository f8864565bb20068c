# F47: the JavaScript client gets 400 for most floats from 2^63 to 1e21

**Open.** Found by an independent test of the clients (`javascript_large_floats_are_refused.py`). Chroma and `e462288` accept those values.

**Cause.** `JSON.stringify` prints such a float as an integer padded with zeros. Since [the fix of A5](a5-rounded-integers.md), an integer that would be rounded is refused.

**Why it stays.** Python sends the same bytes for the integer 18446744073709552000. Accepting them would make it equal 2^64 again, so a delete by one would remove the records of the other.
A refusal that names the value is the smaller harm.
