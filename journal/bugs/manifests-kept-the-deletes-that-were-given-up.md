# Manifests kept the deletes that had been given up

**Found by** an outside test of the operator's tools. No release had the bug.

**How it showed.** A lost vector was given up, which brought id 1 back, and then id 2 was deleted. A scan was right, but readers of manifests lacked id 1 and returned id 2. So did `export`.

**Cause.** A server cached a block's manifests by its files and their total of dead rows, since dead rows only grew. Giving up deletes ended that.

**Fix.** The key has a digest of the dead positions. No other cache key holds a count of dead rows, and delete files were already named by their positions.

**Cost.** Writing a snapshot's list hashes the positions that it has just worked out. Not timed.

**Test.** `LostDeletesTest.manifestsTellOtherDeadRowsFromAsManyThatWereGivenUp`, and the tester's script.
