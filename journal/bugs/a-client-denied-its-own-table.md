# A client denied the table that it had made through a server of 0.3.0

**Found by** a review of [the fix for guessed outcomes](commands-guessed-their-outcome.md). After a lost reply, `table create` said that its own table already existed.

**Cause.** That release keeps no note of which request made a table, so its `exists` says nothing about the lost attempt.

**Fix.** The client looks for the table first. After a lost reply it passes `exists` on only if the table or index is older than the call. Otherwise it says that it cannot tell, with `unavailable`. Following and importing do the same.

Reporting success for a table with the same definition, as 0.3.0 did, would be wrong whenever two clients race. The script that showed the bug asked for success, which cannot be known, so it was changed to accept "cannot tell" and then removed.

**Cost.** One more request for each table that is created or followed. A client that loses both a reply and a race hears "cannot tell", also from new servers.

**Tests.** `FailoverTest.aTableThatAppearedDuringALostAttemptIsNotDenied` and `anIndexIsDeniedAfterALostAttemptOnlyIfItIsOlder`.
