# One key encoding, with nothing added to the last column

**Problem.** Indexes, key sets and lookups must agree on equality and order. Other systems have lost rows to UTF-16
order, to separators inside composite keys, to null against the empty string, to the sign of zero and to a decimal's scale.
Keys are also the build's inner loop, and its sort works on their first eight bytes.

**Options.** These were weighed by counting bytes; only the last was built.

| | A postcode such as `AB12 3CD` | Cost |
| --- | --- | --- |
| Lengths before values | 9 bytes or more | no order, so no ranges |
| A null tag, escaping and a terminator on every column | 10 bytes | a pass over every byte; the sort's eight bytes hold only seven of the value |
| That for leading columns only; the last is bare | 8 bytes | two forms of each type |

**Choice.** The last. A null last column is no bytes at all, and a value that is empty or starts with a zero byte gets one
zero in front, which keeps the order and tells the two apart. So a text key is nearly always a plain copy out of the page.
Everything that handles keys must allow an empty one. The bytes do not depend on whether a column is required.

**Questions are not values.** Parsing a lookup like a stored value would make 1.501 on a column of cents an error, and
rounding it would find 1.50. A question keeps its digits; the encoder rounds it up to the next value that the column can
hold and notes that it did. Equality then finds nothing, and both ends of a range stay exact, since one is inclusive and
the other exclusive. Huge exponents are settled by comparison, because rescaling 1e999999999 does not finish.

`KeyEncoderTest` compares the bytes with an independent comparator on seeded, awkward values of every type.
