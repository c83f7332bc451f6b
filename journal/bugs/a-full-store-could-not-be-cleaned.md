# A full store could not be cleaned

**Found by** a run of the promises (operator/known-27).

**How it showed.** `clean` failed after 31 s on a full folder, and a restarted server waited for room.

**Cause.** Nothing may be deleted before its record is durable, and the record needs room.

**Fix.** Servers keep four fillers of 512 KiB beside the log. `clean`, and a node that starts, delete one if a test write fails, and it is put back afterwards. Background work never draws on them, or failing jobs would use them up with their pins.

Writers that go on retrying can take the room first. An S3 store that refuses writes below a threshold of free space may need more than this, and was not tried.

**Cost.** 2 MiB in the log's store. A put of 256 KiB, a delete and a listing for each requested `clean`.

**Test.** `ReserveTest`.

**Later: the background deleted nothing.** A round rewrites due runs before it lists garbage, so on a full store it failed there each time, and the expired files that would have made room stayed. Only a requested `clean` went on to delete what
needs no rewrite. A background round now does so too, after any failure. `FailingRewriteTest` showed it before the fix.
