# Repeated takeovers had reads refused

**Found by** the history check, and shown by an outside test that freezes each new sequencer: 3 of 7 reads on the healthy server got "wait to be settled".

**Cause.** A round of settling is lost with its term. Once the tail was over its limit, a read asked for a round but waited only a second, and did not ask the next sequencer. Rounds shrank after fruitless terms, but at most to half a million keys, and never those that a read asked for.

**Fix.** Such a read waits up to 10 s, through takeovers, until the tail is under its limit (`TailWait`). The first round of a term halves what is waiting for each term that finished none, down to one commit, whoever asks for it. The script then had 0 of 11 refused.
Its rounds are bound by the store's latency and not by their keys, so I take the wait to be what cured it. I did not run the two changes apart.

**What remains.** Terms that are all shorter than a round of one commit still settle nothing (`known-bugs/history/15`). A round's outputs belong to a pin that the fence ends, so resuming one needs a new kind of record, which I did not build.
A round with no record-key index reads the whole table however few its keys. I considered recording it a few files at a time as `behind`, but readers take that for damage. With the defaults, 21 million waiting keys bring `tidemark_key`, whose build does survive takeovers.

**Cost.** A read that is refused in the end hears so up to 10 s later. After fruitless terms, a few more rounds run until their size is back.

**Tests.** `ProgressTest.aReadThatFindsTheTailTooLongWaitsForASlowRound` and `termsThatFinishNoRoundMakeTheNextSmallerEvenIfAReaderAsksForIt`.

**A second look** found no safe fix. Every way to keep a round across a fence lets a worker's output outlive its pin, and cleanup's safety rests on that pin. Settling inside the commit would make writers read.

[A third look](a-backlog-had-reads-refused.md) left settling alone, and let reads do without it.
