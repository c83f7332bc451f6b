# Cookies of remade tables locked a client out

**Found by** an outside test of the code's assumptions (`assumptions/08`).

**How it showed.** After making about 60 tables again, a PyIceberg session got 413 for a minute.

**The cause.** Each challenge's cookie lasted a minute, and went with every request in the namespace.

**The fix.** The reply to a request that has used such a cookie ends it.

**The cost.** None.

**The test** is `ChallengesTest.anAnsweredChallengeLeavesNoCookie`.
