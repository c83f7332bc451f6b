# Scans of a stored tail outlasted their callers

**Found by** a tester, with `history/91`. With 16 million unsettled keys and no worker, twelve scans got neither their rows nor 503 in 150 s.

**Cause.** Each scan goes through the stored tail once for every group of rows. Twelve took turns group by group, so all got on and none ended. A deadline did not help, for that very reason.

**Fix.** A scan that needs over eight passes waits, before its first row and without its memory, for `SCANS_OF_STORED_TAILS`. It keeps that until it ends. The rest get their turn, or 503 after their minute. The script then passed in 111 s.

Sharing the dead rows among scans of one instant would have passed too, but under ingest no two scans have the same instant.

**Test.** The script. `SmallHeapTest` has such scans too, but passes without the fix.

**Cost.** A server runs one such scan at a time, for all its tables.
