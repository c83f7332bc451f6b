# An index on a function lost rows of a prefix in bytes

**Found by** a tester, with `queries/03`.

**How it showed.** `starts_with(name, X'D098D0')` gave four rows with no index, and two once `lower(name)` was ready.

**Cause.** A function turns a prefix into a prefix only if that ends at a character. The last byte here begins letters whose lower case begins with another byte.

**Fix.** Under a further function, `IndexProbe` seeks only the characters before the first byte that is not UTF-8. The rows are then tested, as always under such an index. Queries and plans share that probe.

**Test.** `QueriesTest.anIndexOnAFunctionFindsAPrefixThatEndsInsideACharacter` cuts eight names at every byte, under each function.

**Cost.** Such a prefix fetches more rows than match.
