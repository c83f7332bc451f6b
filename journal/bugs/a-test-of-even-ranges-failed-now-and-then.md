# A test of even ranges failed now and then

**Found by** our CI.

**How it showed.** `RunSizeTest` got a range of 13,612 entries, where it allows 14,000 to 26,000.

**Cause.** Each piece shortens its first block at random, which moves its samples, and the fixture used the system's randomness. We first suspected the new sharing of sorters' memory.
But the case failed 24 of 600 times on the sorter of 0.3.0, and 26 of 600 on the new one.

**Fix.** The fixture seeds the sorter's randomness. The limits and the keys are unchanged, and the seed is the first that we tried. No answer depends on how even the ranges are.

**Cost.** None.

**Test.** `RunSizeTest`.
