# A float condition was rounded

**Found.** A review of the promises: the manual said that no value in a condition is rounded, but `16777217` finds the `float` 16777216.

**Cause.** The sentence was written for decimals.

**Fix.** The manual now says what happens. Comparing exactly was rejected: `0.1` is no `float`, and a lookup of `3.14159265` would miss the row that was written with those very digits.

**Cost.** None.

**Test.** None, since the code is unchanged.
