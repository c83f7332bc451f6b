# A late reply hid a statement's scan

**Since 0.6.0** no scan needs to be seen, and this mechanism is gone: an append replaces no row unless its writer has declared upserts. See [the decision](../decisions/declared-upserts.md).

**Found by** an outside test of Spark with default settings.

**How it showed.** Six threads of one session each read a row and wrote it back. They lost 6 of 73 acknowledged statements in 30 s.

**The cause.** The reply to a plan repeats the cookie that says what the session has loaded, and so can set it back. The next scan was then noted under that older instant, taken for one that was known, and left below its statement's mark.

**The fix.** The latest load is a cookie by name, as the other facts are, so crossing replies cannot lower it. A scan also counts as a load of its own snapshot.

**The cost.** One more cookie.

**The test** is `SessionReadsTest.aLateReplyThatSetsTheHandleBackHidesNoScan`. With this and [the next fix](one-refusal-let-another-statement-pass.md), the same load lost none of 268 statements in three set-ups.
