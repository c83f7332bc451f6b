# A row that level 4 had dropped stayed missing

**Found by** reading the fix of `following/73`, and shown by `following/74`.

**Cause.** The rise to exact paths rewrote the spellings of the files that the table had. A file that it had already dropped for another spelling stayed out.

**Fix.** If the snapshot has another number of data files than the table, the follower compares all of them before any fresh read is answered.

**What is left.** The difference is known only in the sequencer's memory. After a crash in between, or if 0.5.0 has already made the paths exact, it takes the next comparison with the source to mend the table. `index verify` makes one.
