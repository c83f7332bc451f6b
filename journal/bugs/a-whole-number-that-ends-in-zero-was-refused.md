# A whole number that ends in zero was refused

**Found by** a tester, with `field/04`.

**How it showed.** On an integer column, lookups and queries took `3.0`, and refused `10.0` as "Invalid int '1E+1'".

**Cause.** Jackson strips a number's trailing zeros as it builds a request's tree, and the parser of integers then met an exponent.

**Fix.** `JsonValues.parseProbe` takes any number of a tree that is whole. Turning the stripping off would have refused `3.00`, which worked.

**Test.** `QueriesTest.aWholeNumberMayEndInZeros`.

**Cost.** None.
