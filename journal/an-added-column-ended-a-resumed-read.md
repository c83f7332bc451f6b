# An added column ended a resumed read

**Found by** an outside test of the Java client.

**How it showed.** A scan or lookup that named no columns was under way, a column was added, and the server died. The iterator threw `unavailable`, although another server had the instant. No row was wrong.

**Cause.** An old instant is read with today's columns. `ResumingReply` pinned only the instant, so the second reply failed the checksum of what had been given out.

**Fix.** After such a mismatch, `Rows` asks once more and names the columns of the first reply. The checksum still decides. The names are not sent at once, since those of a wide table may not fit a URL.

**Cost.** A read that meets another answer makes one more request, and skips its start twice.

**Test.** `FailoverTest.aReadGoesOnWithItsOwnColumnsAfterOneWasAdded`.

**Still open.** A `download` passes bytes on unparsed and so does not know its columns. It still throws unless it names them, as `operator/71` shows. A fix needs the server to name the columns in a header, and was not tried.
