# A throttled import ended after a minute

**Found by** a tester, with `known-bugs/limits/90`. An import of 1,500 folders from a bucket that took 20 listings a second got 503 after 62 s, "the request has waited for 60 s", though its listings were being served all the time. A repeat starts the listing again. Release 0.6.0 gave up after 6 s, for the throttling itself.

**Cause.** A request stands in line while any of its threads does, and with 32 threads at a throttled store one always does. The minute began again only when rows went out, or when a step found another second of computing. A listing has neither.

**Fix.** A request that a bucket has served begins the minute again, in `GatedClient`. A refusal or an error does not, so a store that serves nothing still ends the request.

**A wrong guess.** We expected long counts to end likewise. Four that shared 25 requests a second were right after 112 s, since their steps compute enough.

**Test.** `S3BadRepliesTest.aRequestThatIsServedMayStandInLineAgain`, which was not run without the fix, and the script.

**Cost.** A read that is served now and then may wait for more than a minute in all. It still ends when its caller leaves.
