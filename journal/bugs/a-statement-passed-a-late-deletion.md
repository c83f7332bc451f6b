# A statement passed a deletion that came after its last check

**Since 0.6.0** a deletion is no conflict for an append. The condition under the lock stays for a first import, with the mutation `append-late-import`. See [the decision](../decisions/declared-upserts.md).

**Found by** reading [the fix for a starving insert](trinos-insert-starved-on-a-busy-table.md). A scripted simulation then showed it.

**How it showed.** The sequencer's check of an engine's keys was held in a read of a rival's hashes. A whole deletion by condition ran meanwhile, and the append then brought the deleted row back.

**The cause.** Commits pass a queue, which shows each to those behind it. A deletion by condition does not, so the check refused while one was running. That missed one which began after the look. A first import and a repair have no keys either.

**The fix.** The commit's terms say through which instant its keys were compared. Under the lock, it is refused unless the tail has the keys of every write since then, which only the queued ones do. Its server then compares again.

That also ended three ways for an append to starve.

- A running deletion no longer refuses it.
- A commit that was settled while the append was loaded refused it, whatever its keys. A busy table settles every two seconds, so by reading an append that took longer to load could never pass. The sequencer now reads those keys from the rows.
- The limit of 8 million rows is now what fits an eighth of the sequencer's heap, which is about 64 million on 8 GiB.

Beyond that, and below level 5, an append still lands only if no other commit comes between its comparison and its slot. A sequencer of an earlier release knows no other condition.

**The cost.** One more field in such a record, at feature level 5, which the check of keys needed already. The sequencer may read the key columns of commits that were settled while it loaded the append.

**The test** is `UnwrittenKeysTest`, with the mutation `statement-late-deletion`.
