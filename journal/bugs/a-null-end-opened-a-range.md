# A null end opened a range

**Found by** a tester, with `suspects/14`.

**How it showed.** `"above": null` matched every value, where SQL matches none. A deletion with `"from": null, "to": 3` took everything below 3.

**Cause.** A request's null counts as a field that was left out. Our own clients relied on that for open ranges, so a value that had gone missing in a program could not be told from an open end.

**Fix.** `Fields.endOfRange` refuses it for lookups, queries, deletions and the plans of connectors. Java and Python refuse it too, and send only the ends that they have. Java has `atLeast`, `below`, `atMost` and `unbounded` for open ranges, and Python leaves a side out.

`"from": null` alone was the only way to ask an index for all its values, and is exactly the case `x >= NULL`. `"unbounded": true` takes its place. `"is_null": false` was the first idea, but its negation would have had to match nulls, which that of a range does not.

**Test.** `QueriesTest.noRouteTakesNullForTheEndOfARange`, and `test_a_missing_value_does_not_open_a_range` for Python.

**Cost.** It breaks programs. The command and clients of 0.6.0 send null for an open end, so upgraded servers refuse their open ranges, and clients must be upgraded first. The new ones work with 0.6.0's servers, apart from a range with no ends.
