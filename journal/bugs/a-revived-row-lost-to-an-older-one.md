# A row that came back lost to an older one

**Found by** a tester's reading: giving up lost deletes does not clear the sequencer's window. A test then showed it.

**Cause.** The window was cleared, but only by the next commit, under the lock. That commit had been judged by then, and was judged again only if it ignored a write. So it took a key whose row had come back for empty, and its older row replaced the newer.

**Fix.** A commit that meets a revival is always judged again. A revival is now told by the term's count of them. The header's note, which stays for good, would have made every later deletion by condition one.

**Cost.** One more judgement of the commits that are under way at a give-up.

**Test.** `LostDeletesTest.underLatestByARowThatComesBackKeepsAnOlderOneOut`.
