# A5: integers outside int64 were rounded

**Found by** an independent test of the clients (`integers_above_int64_are_rounded_and_match_other_records.py`).

**Symptom.** Ten records had consecutive `user_id` values from 2^63. A delete of one of them removed all ten.

**Cause.** `appendNumber` fell back to float64 when an integer overflowed int64, in stored values and in operands. An array that
mixed integers and floats also rounded its integers above 2^53.

**Fix.** Both conversions must be exact, and otherwise get 400 with the value and the cause. Writes, filters, collection metadata and
`logvec import` share that parser. A number with a fraction or an exponent is a float, as before. The log holds binary values, so no
entry changes its meaning. Stored floats from 1e16 are printed with an exponent, so they still export and import.

**Tests.** `TestIntegerThatWouldBeRoundedIsRejectedOnEveryPath` fails without the fix.
`TestRoundedIntegersOfEarlierReleasesCanBeExportedAndImported` covers stored values.

**Cost.** JavaScript prints a float between 2^63 and 1e21 as an integer with trailing zeros, which is usually inexact and now gets 400.
Values that were rounded before cannot be recovered, and still equal the float that they became.

**Rejected.** Accepting those zero-padded forms would make 9223372036854776000 equal 9223372036854775808 again.
An unsigned type would change the formats of the log and the postings.
