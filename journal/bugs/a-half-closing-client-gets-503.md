# A half-closing client gets 503 after a rejection

**Found by** a tester of [the fix for forwarded copies](a-refused-repeat-and-a-forwarded-copy.md), which caused it.

**How it shows.** A client closes its sending side after its request, as `nc -N` does. Once a commit with its request id, or with one of the same hash bucket, has been rejected, each of its tries gets 503 until the table has another sequencer.

**Cause.** After a rejection, a copy counts only if its client is seen to be still waiting, and a half-closed connection looks like one that has left.

**Fix.** Rejections were kept by a hash of the id alone, so they hit requests that had nothing to do with them. They are now kept by the id's digest and by whether the commit has only parts, for the last 16,384.
The first try went by whether it names files. The script still failed, and showed that the guard was weakened too: a server that finds a flaw in the files tells the sequencer by an empty commit.
A half-closing client is still turned away if its own commit of parts was rejected under that id, since that looks exactly like the copy which the rule is for. It must keep its connection open, or use a new id.

**What no such rule closes** (by reading). An attempt gets no answer, and its repeat gets `invalid` for a cause that is then mended. The first copy can still land if a proxy delivers it on an open connection.
It can also land after a takeover, if it is a commit of parts from a frozen server, since rejections are not stored. Making `invalid` final would close both, but users mend a path and try again under the same id.
So after a lost attempt `invalid` speaks only of its own attempt, and the Java client and the command report an unknown outcome. `refused` rests on the table's state, and is final.

| Other option | Why not |
| --- | --- |
| Ask for an open connection if the parts are older than the sequencer's term | A half-closing client could never commit to a resting table. |
| Write to the connection to see whether it is only half closed | An interim reply confuses the simple clients that half-close. |

**Cost.** One digest for each commit.

**Test.** `RejectedRepeatTest.aClientThatHalfClosesCommitsPartsAfterOtherRequestsWereRejected`.
