# Both copies of a delete share a store

An outside test of several stores (`stores/11`) upgraded from 0.4.0 and ran `repair`. Of 24 second copies, 11 lay beside their first. The loss of one store then made 6 tables unreadable, and giving up brought their deleted rows back.

**Cause.** A name's hash decides its store. New names are drawn until the twins lie apart, but an old object's twin goes where its name leads. Twins that were written while one store alone was well also stayed together.

**Fix.** `CrowdedTwins` copies such an object to a drawn name, reads both copies back, and records the new name. It runs in `repair` and with each round that checks twins. It uses the records of folding, merging and moving keys, so it works at every level.
A twin's other suffix would have needed no record, but older nodes would not find it, and their cleanup would delete it.

My first form held only folding off. A merge of new runs gives its result the id of its last input, so my record could then have replaced the merged run with that one input, and lost deletes. I found that by reading. It now holds merges off too.

**Cost.** A few reads and two puts for each such object, once. Finding them takes no request.

**Test.** `SeveralStoresTest.twinsThatHadToShareAStoreAreMovedApart`, for a vector, a shard of the delete log and a key set.

## A repair passed over a slow store

The outside script later failed once, with 2 twins beside their first, and then passed. Three more runs side by side passed too, so the cause is inferred and not seen there.

**Cause.** Twins counted as crowded only while another store was well. One request of a second, or writes three times as slow as a peer's, has a store avoided for at least 3 s. A `repair` in that time found nothing to move, and reported success. The background moved them later. A scripted simulation with a slow store shows just that.

**Fix.** `repair` now moves twins apart unless every other store fails, and draws names in a slow one if it must. The background and new objects still avoid a slow store. The cost is that such a repair takes longer.

**Test.** `SeveralStoresTest.oneRepairMovesTwinsApartThoughTheOtherStoreIsSlow`.
