# Checking a vector held its rows

**Found by** the full run of the outside scripts before 0.6.0. `caveats/36` had been [fixed once](writing-a-vector-held-its-stored-form.md), and failed again on busy cores, where it took 144 s and not about 60. The fifth deletion from a file of 120 million rows got 500, with an `OutOfMemoryError` in a heap of 256 MiB. No row was lost.

**Cause.** The stack showed `ReadLiveness`, which reads a new vector back before its record, and again before cleanup lets the earlier ones go. It decoded the whole vector, about 70 MB here, only to throw it away. A reader takes its first 48 MiB without a look at the heap, so several at once can exhaust a small one. That cleanup's check ran beside the read-back is a guess from the code: we have no dump of that heap.

| Option | Verdict |
| --- | --- |
| Look at the heap from a reader's first byte | A full heap would cost every small read a collection, and the check would still need the memory. |
| Check only the checksum | A malformed vector would pass, and that is one thing that the read-back is for. |
| **Decode every row, and keep only one window's** | Chosen. |

**Gain.** A vector that is too large for the server's heap is now checked too. The read-back used to pass over it.

**Left.** The deletion itself holds the old vector and the new one, and only the old one is counted.

**Tests.** `ReadLivenessTest` checks a vector of over 32 MiB in a heap of that size, and failed before the fix. The script then passed three times of three, beside six other scripts. It had run only once without the fix, so those runs prove less than the test does.
