# Giving up deletes made an ignored row live

**Found by** reading, and shown by a tester with `suspects/03`. Both copies of a vector were lost and given up. A key then had both its newer row and a late one, which had never been live.

**Cause.** `FindSuperseded` takes only a later write as proof of a death. A late row dies by an earlier one.

**Fix.** After that search, `FindOutranked` goes over the harmed files again, and all is recorded together. A row stays dead if a sound file has a live row of its key, if another harmed file has a newer one, or if a marker is newer.

**A wrong guess.** "Keep the greatest rank of each key" is not enough. After a delete of the key alone, an older row is rightly accepted, and the deleted newer one would have displaced it. So a row that is known to be live wins whatever its rank. Rows of the tail prove nothing here, since they may be ignored themselves.

**Cost.** A give-up under `latest_by` reads the table's keys once for each million harmed rows. It needs the other files and their deletes, so all that is lost must be given up together. The task is new, so below level 7 the sequencer runs it. If no sound file has the key, a row that was deleted without a marker can still come back, as the runbook says.

**Test.** `MergedWritesTest.givingUpDeletesBringsBackNoRowThatANewerOneOrAMarkerKeepsOut`, and the mutation `late-give-up`.
