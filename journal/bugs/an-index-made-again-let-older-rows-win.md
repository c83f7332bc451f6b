# An index that was made again let older rows win

**Found by** a tester, with `ledger/10`. While one read of a commit of late rows stalled, the index on the key was dropped, and one of the same name was built on other columns. All 50,000 older rows then replaced the newer ones.

**Cause.** `KeyLookups` chose an index in one state, and then asked a later state for it by name, with keys that were already encoded. The other index had no such entries, which reads as "no row". Updates, deletes with a rank, the check of appends and the guard of missing columns all use that class.

**Fix.** A caller that has chosen an index hands the reader a `Probe`, and the reader refuses any index with another id. The commit gets `unavailable`, and its repeat chooses again.

`Probe` had a check already, but only of the columns. An index on `lower(name)` in the place of one on `name` would have passed it, so plans had a narrower form of this bug. The rehearsal of lookups now holds its index too. Flink's lookup join compares the terms in each reply, and needed no change. Lookups by name are left only where a request gives the name.

**Cost.** None, except that an index which is made again on the same columns now also costs one repeat.

**Tests.** `MergedWritesTest.aLookupOfAChosenIndexTakesNoOtherOfItsName`, and the mutation `key-index-id`.
