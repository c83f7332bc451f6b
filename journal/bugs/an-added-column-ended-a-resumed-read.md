# An added column ended a resumed read

**Found by** an outside test of the Java client.

**How it showed.** A scan or lookup that named no columns was under way, a column was added, and the server died. The iterator threw `unavailable`, although another server had the instant. No row was wrong.

**Cause.** An old instant is read with today's columns. `ResumingReply` pinned only the instant, so the second reply failed the checksum of what had been given out.

**Fix.** After such a mismatch, `Rows` asks once more and names the columns of the first reply. The checksum still decides. The names are not sent at once, since those of a wide table may not fit a URL.

**Cost.** A read that meets another answer makes one more request, and skips its start twice.

**Test.** `FailoverTest.aReadGoesOnWithItsOwnColumnsAfterOneWasAdded`.

**Downloads** pass bytes on unparsed, and so do not know their columns. The names of thousands would not fit a header, so `Tidemark-Columns` gives only their number. After a mismatch the client asks for one row as JSON and takes that many names, since columns are added at the end.

A case of the client's `FailoverTest` replaces the script `operator/71`.
