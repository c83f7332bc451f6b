# A long list made an indexed `or` refused

**Found by** a tester, with `queries/09`.

**How it showed.** `shipment IN (99,000 values) OR depot = 'GLA'` got "no ready index narrows", if two indexes began with `shipment`.

**Cause.** `IndexChoice` charged the keys of each option that it only weighed, so no room was left for the one key of `depot`.

**Fix.** Once it has chosen among options, it gives back the room of the others.

**Test.** `LongListsTest.theIndexesThatALongListDoesNotTakeLeaveRoomForTheRestOfAnOr`.

**Cost.** None. The heap is still claimed for all options while they are weighed.
