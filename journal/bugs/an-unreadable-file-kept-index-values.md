# An unreadable file kept later rows' index values

**Found by** an outside test of erasure (operator/14).

**How it showed.** With one imported file touched, an unrelated row's indexed email survived a purge.

**Cause.** The tail keeps every commit that such a file has missed, and a commit's keys share one object with its index entries.

**Fix.** Cleanup copies the keys to objects of their own, and the record `keys-moved` names the copies. Servers then load their tail afresh, since it remembers where keys are stored.

The record needs feature level 3, which a new cluster reaches after five minutes. Until then the report names the uploads, and the original script, which does not wait, still fails. Overwriting the entries in place would need no level. It was turned down, since objects are immutable, a reader of an older state would meet damage, and a versioned bucket would keep the old bytes under a name in use.

The keys themselves stay until the file is repaired or given up.

**Cost.** Only while a file is behind: two reads and a put for each part, and a reload of the tail at each purge and twice in a period of erasure.

**Test.** `ErasureTest.besideAFileThatCannotBeRead`.
