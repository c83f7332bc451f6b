# An old cookie hid the answer to a challenge

**Found by** an outside test of Spark (`iceberg/72`).

**How it showed.** After `CREATE TABLE AS SELECT` and `DROP TABLE` twice on one name, a plain `CREATE TABLE` got 429, also when it was repeated.

**The cause.** A challenge's cookie has no path, so a client keeps one from a creation and another from the commit of a staged creation. It sent both, and we read only the first, which was outdated.

**The fix.** Any cookie of the name may answer. It must still name the present state, which no late copy can. This costs nothing.

**The test** is `ChallengesTest.anOlderCookieOfTheSameNameHidesNoAnswer`.
