# A cut-off sequencer kept its table for 20 s

**Found by** an outside history check. With two servers cut off from each other, commits waited 3, 6, 8, 10 and then 20 s in turn, where 8 are promised.

**Cause.** Each unanswered takeover doubled the next wait, up to 16 times 1.25 s.

**Fix.** No silence is borne for over 6.5 s, which leaves time for the last ping and the fence. The wait for a sequencer that still writes was 8 s, and so already a little over the promise.

**Cost.** Two such servers take turns three times as often, and a sequencer that is only very busy loses its table 1.5 s sooner.

We first took 7 s. That passed until other changes shifted the simulation's schedule, and one turn then took 8.04 s.

**Test.** `CutOffSequencerTest`, in simulated time. Its first version measured 12 s in the first turn, because the second server had not opened the table. It also had to ask both servers, since an idle sequencer learns late that it was deposed.
