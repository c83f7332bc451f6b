# Several tails filled a server

An outside test of the core found it. With no worker, six keyed tables took commits and reads until the server ran out of memory.

**Cause.** Each table could hold a quarter of the heap in unsettled keys, and nothing added them up.

**Fix.** `TailBudget` counts all tails, and lets them have three eighths. A tail asks before it grows. Those that nobody has read for five
seconds make way first, and then larger ones. If that is not enough it is the largest itself, so it lets go of its keys, and its read tries to
have the table settled before it gets 503. A tail is never emptied while it loads, since the new keys would then pass for all of them.

**Cost.** A tail that made way is read again from the store.

**Test.** `TailSearchTest.theLargestTailMakesWayAndIsWholeWhenItHasRoomAgain`.
