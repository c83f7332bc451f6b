# A trim of the log refused the repeat of a setting

**Fixed in 0.6.0: such a request [must carry `Tidemark-Seen`](../decisions/what-can-destroy-says-what-it-saw.md).** What follows describes 0.5.0.

**Found by** the history check, in two of about twenty runs on bd6330c8, so it could have failed CI. A client with no header repeated a build's limit through 30 s of faults. Its last attempt got `invalid`, as a possible late copy, though nobody had set another limit.

**Cause.** [The guard against late copies](a-late-bare-request-put-a-setting-back.md) searches the log from the instant that the first copy found. A purge had just trimmed that part, and a trimmed log counted as a change. We had recorded that as a cost, but the judge is right: the client had only done what a 503 asks for.
A sibling, which the second run also showed, needed no fault. A limit of a finished build records nothing, so its repeat never matched the stored limit, and was refused after any trim.

**Fix.** The server notes that it has obeyed such a request before it answers. Until then, only a record that the log still has can refuse a repeat. A limit of a finished build undoes nothing.

We first thought of storing the instant of each setting's last change in the table's state. That needs level 5, and this run was at level 3 for most of its commits.

The first form of the fix put that leniency into the shared guard. A tester found that an Iceberg client's late change of a property was then obeyed after a trim, since that route noted no answer. Only the routes that write the note are lenient now. Iceberg clients have their cookie.

**Cost.** One more put for a limit or a setting of input with no header. If a client gives up with no answer, sets another value, and the log is trimmed past that, a late copy is now obeyed. That was already so when the late copy was the first to arrive, and `Tidemark-Seen` prevents both.

**Tests.** `RepeatedRequestsTest.aBareSettingPassesAfterATrimUntilItHasBeenAnswered` and `aLimitOfAFinishedBuildCanBeRepeatedAfterATrim`. Both failed without the fix. So did the trimmed case of `ChallengesTest.noLateCopyPutsAPropertyBack`, with the first form. No judge changed.
