# A half-closing client gets 503 after a rejection

**Found by** a tester of [the fix for forwarded copies](a-refused-repeat-and-a-forwarded-copy.md), which caused it. It is open (`known-bugs/history/17`).

**How it shows.** A client closes its sending side after its request, as `nc -N` does. Once a commit with its request id, or with one of the same hash bucket, has been rejected, each of its tries gets 503 until the table has another sequencer.

**Cause.** After a rejection, a copy counts only if its client is seen to be still waiting, and a half-closed connection looks like one that has left.

**Why the fix stays.** Without it a rejected commit could appear. This loses nothing, and a client that keeps its connection open is not affected. No fix was tried.

**Cost.** None, since nothing changed.
