# A busy sequencer won every race for the next slot

**Found by** an outside test of the log (`log/01`). At S3's delay, a sequencer was cut off from the other server while its own clients committed. No commit got through the other server in 45 s, where 8 s are promised.

**Cause.** A successor needs five or more round trips from finding the log's end to its fence, and the sequencer needs one for a slot.

| Option | Verdict |
| --- | --- |
| Claim the copy of a slot some way ahead, and end a term that meets a claim | A folder and level 3 have no copies, and elsewhere some slots have none. The distance is a guess, and a claim that was not needed would end the successor's own term. |
| Ask the sequencer through the store to resign | If the asker is slow, the sequencer takes its own table again, and the wait starts anew. |
| **Ask it through the store to pause** | Chosen. It pauses until the fence is there, and for at most 2 s. The fence decides as before, so this is no safety rule and has no mutation. |

The request is an empty object beside the claims, which earlier releases ignore. So a sequencer of an earlier release does not pause. The successor asks after 6.1 s of silence, and tries its fence 0.4 s later.

My first version asked only if the time was up before it read the log. That reading chases a growing log, so the time ran out during it, and the successor lost four races in every round without asking. Now growth always puts a fence off until the request has been made.

**Result.** The script's commit took 7.4 s, and 9.0 s while three clusters shared three cores.

**Cost.** A sequencer that writes more than one slot a second makes up to three more HEAD requests a second, which nothing waits for. A successor that dies after asking holds commits for 2 s.

**Test.** `CutOffSequencerTest.aSequencerThatNeverRestsGivesWayToo`. Its first version passed without the fix, and failed only once its writers took pins.
