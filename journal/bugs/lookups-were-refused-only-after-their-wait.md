# Lookups were refused only after their wait

**Found by** reading [the fix for piled-up lookups](lookups-behind-a-slow-store-filled-the-heap.md). A lookup waited for its turn on a core whether or not its caller was there, and was refused only on getting it, after 5 s or more. That bound had no test.

**Fix.** `CpuPermits` refuses a lookup as it arrives if the first in line has waited 2 s, and its wait obeys [the deadline](../decisions/one-deadline-for-a-request.md).

**Test.** `CpuPermitsTest`, which was not run without the fix.

**Open.** The 80 MB that the store sent for each lookup in the full run are still not traced, and that run was not repeated.
