# A reload was taken for a late copy

**Found by** a test of the fix for [late requests](../decisions/late-requests-that-name-no-table.md).

**How it showed.** A job that reloaded a keyed table under its usual request ids got 400 half-way, if the first load had lacked a batch or the reload's first commits had expired.
In the same test, a late creation brought a name back once two later tables of that name had been dropped.

**Cause.** A reload was known by all the retained commits having the old table's ids. A creation's tag was compared only with the name's latest table.

**Fix.** One id that both tables have committed is evidence enough, and it is taken from the ledger, which outlasts the timeline. A tag is compared with the last 16 tables of the name.

**Cost.** Once a table has reused one id, a late copy of another passes. A reload that begins with a new id is still refused at its first old one. A creation takes up to 16 more reads.

**Test.** `RepeatedRequestsTest`.
