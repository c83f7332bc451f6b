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

Their mutations are `gap-until-checked`, `witness-failed` and `ballot-witnessed`.

## A slow look counted as no entry

After those fixes, a look that took over 0.5 s still counted as no entry, so that a slow witness would not hold commits up. That limit was meant for a witness in another store, but it applied to all.
Readers had it too. After a gap they list the witness, and went on with no answer. They also ask for the next slot's entry by name, but tidying may have deleted that, and then a read missed lost commits with no error.

| Option | Verdict |
| --- | --- |
| Wait for the one look | Safe, but one stalled request holds the table for the store's timeout, and the promise is 3 s. |
| Ask for the slot's entry by name | Quicker than a listing, but only the highest entry is sure to stay. |
| Wait for every witness | With `--log-store`, a main store that is away would stop each takeover, and a slow one would delay the first commit after each pause. |
| **Wait for the witness in the log's own store, and ask again beside an overdue look** | Chosen. One stall costs 0.3 s. If that store is away, no slot could be confirmed anyway. |

The witness in another store is still given only 0.5 s. It adds something only if the log's store has lost a term and its own witness too, which is outside the assumption that a store keeps one record of what it has acknowledged.
Writers and readers of both kinds of log now share `LossCheck.lookAtAll`. The mutations are `witness-overdue` and `gap-witnessed`, and `TermsTest.oneStalledLook…` holds the 0.3 s.
