# A sequencer without the main store kept its tables

**Found by** an outside test on MinIO behind proxies. I repeated it with two servers, and two writers on the one that was not the sequencer. Each cell is the longest commit of one run, where 3 s are promised.

| The sequencer alone finds | Before | After |
| --- | --- | --- |
| Its connections to the main store cut | 6.7 s | 2.1 s |
| The main store silent | 17.5 s | 2.2 s |
| 503 from the main store | Not run | 2.4 s |
| The main store silent, beside a log store | Not run | 2.1 s |
| 503 from one of two upload stores | 1.9 s, and 2.2 s with `SlowDown` | Not run |

The 5.5 s that were reported for the upload store did not show.

**Cause.** The quick hand-over watched only data and upload stores, and found the other servers by listing the main store. So the sequencer vouched until a put of its log had waited for 5 s. With a silent store no commit even got as far as that put.

**Fix.** Every store is watched for silence. A stat is sent when in doubt, so that one lost request moves no table. The other servers are known from their heartbeats. The sequencer cannot write that it has left, so the server that it offers its tables to takes over after two missed pings.
Simply ceasing to vouch would have been less code, but then each hiccup of the whole store would move tables.

**Cost.** A server that alone gets no answer from the main store for about 1.5 s stands down for 10 s.

**Test.** `StepDownPolicyTest.aSequencerWhoseMainStoreAloneFallsSilentGivesUpTheTable`.

## Puts that failed alone

A later run on a crowded machine took 3.1 s with the connections cut, and 3.7 s when the main store gave 503 only for puts. Its answers to reads hid the silence. So the log's puts are now watched by themselves, with a small put when in doubt.
And a server that was offered a table no longer waits 0.8 s to see that its log has stopped. `SilentStoreTest.aStoreThatAnswersOnlyReadsIsSilentToASequencer` shows the first.
