# A past freeze delayed a takeover

**Found by** a tester, with `terms/04`. A sequencer was frozen for 20 s during a put, and went on as a follower. After two later kills it waited over 45 s for a successor that was dead.

**Cause.** It kept its last put's time for good, and a successor gets five such times. That time was its own pause, and a follower makes no further put. Listings had a bound, but no decay.

**Fix.** `RequestTime` holds both times. A time counts for at most twice the one before it, and at most 10 s, and it halves every 30 s. The script's commit now takes 0.73 s.

| Option | Why not |
| --- | --- |
| At most twice the last estimate, as listings had | A store that goes from 1 ms to 1.3 s needs eleven puts to be believed, and a rival makes two. |
| Forget the time when the term ends | Rivals on a slow store end each other's terms, and need it just then. |
| A decay alone | It would have to be quick, and a slow store's puts would then be repeated after each pause. |

**Cost.** The first slow put after quick ones, or after minutes of quiet, may get a further copy. A freeze in a server's very first put to a table counts as 1.5 s until it fades.
These times only decide when to try, so no safety rule changed.

**Test.** `TermsTest.slowPutsOfThePastDoNotDelayATakeover`, whose two cases both fail without the fix.
