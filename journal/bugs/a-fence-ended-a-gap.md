# A fence ended a sequencer's gap, and hid a lost term

**Seen** in seed 1899 of f00dd8c2, the first run of 3,000 seeds on the log by terms. No release has that log.

A sequencer had been deposed and did not know it. Its successor committed five slots, and then the store lost every object of the successor's term, though not their witness. The old sequencer wrote slot 312 a second time, and took it for confirmed.

**Cause.** After a gap a sequencer asks the witness beside its slot, which notices just this. But any confirmed listing counted as the end of the gap, and a checkpoint came first, whose fence is confirmed with no look at the witness.

**Fix.** Only a slot ends a gap, and from the moment before it decided whether to ask. That closes two more ways, found by reading: the fence of a first term or of a successor that was paused, and a pause between that decision and the listing.
The first slot of a term now asks the witness, beside its listing, so it takes no more turns. `TermsTest.aNewSegmentDoesNotSpare…` has the story, and the mutation is `gap-past-a-fence`.

The Spin model could not have found it, since it has no witness.

## Two more holes, found by a second reader

- The gap ended before the witness's answer had been used. If that step met one 503, the next try did not ask again. Now only a finished check ends it.
- A look at the witness that failed counted as no entry, also where the witness is in the log's own store. Now the slot is tried again. A successor also asks again in each of its tries.

Both of these have a case in `TermsTest` that failed before, apart from the successor's. **A look that takes over 0.5 s still counts as no entry,** so that a slow witness does not hold commits up.
