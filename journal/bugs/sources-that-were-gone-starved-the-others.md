# Sources that were gone starved the others

**Found by** a tester, with `estate/01`. Once the sources of 380 resting tables gave 404, most of the 20 sound ones got no look for 95 s.

**Cause.** `BackedOffRequests` took any eight failures in a row for an outage, cleared its queue, and then admitted one table in 2 s.

**Fix.** The tester proposed to count 404 and 403 as answers. That would leave the same bug for tables that give 500. So the state of an outage is gone. A table whose look has failed misses four turns, and one whose look succeeded misses none, whatever the others do.
One failed table is tried early every 5 s. Once such a try succeeds, the others stop missing turns, so a short outage does not cost 150 s.

**Cost.** In an outage each resting table is asked once, where the old rule stopped after eight.

**Test.** `IdleTablesTest.sourcesThatAreGoneCostTheOthersNoLook`. Only the script was run on the old code, and it failed there.
