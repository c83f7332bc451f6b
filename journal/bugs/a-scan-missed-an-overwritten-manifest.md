# A scan missed an overwritten manifest

**Found by** an outside test with Spark, `iceberg/45`. After a manifest was overwritten in place, scans and lookups gave the old rows. On a table with no further commit that lasted for ever.

**Cause.** Only [a plan](a-followed-table-believed-its-writers.md), `verify` or the comparison after a commit ever looked at a manifest again.

**Fix.** A server on which the table is read looks at the tags of the current list and of 16 manifests in turn, at most once a second. A changed tag is a sign. So is, at first sight, a length or a total of files unlike the list's.
A comparison then decides. If the table differs, reads wait up to 5 s for the mending, and then are `unavailable`. My first version gave that error at once, though the mending took a fraction of a second.

| Option | Verdict |
| --- | --- |
| Every read looks at every manifest | Exact, but up to 45 looks a second at thousands of objects, for something that the format forbids. |
| Reads fail from the first sign on | A restored folder or a careless writer would stop a large table for a whole comparison. |
| The sequencer watches | A resting table has none. |

**Cost.** Up to 17 HEADs a second for each table and server while it is read, and one GET of each new list that a look meets. The first read after a pause of two seconds waits for them, up to a second. Steady reads do not wait.

**Still so.** Reads before that look and its comparison have ended get the rows as they were committed. A manifest that was overwritten before a server first saw it, and has the same length and no later time than its list, is left to the other checks, and so is one that only an earlier snapshot has. It needs feature level 4.

**Test.** `FollowTest.aScanAloneNoticesWhatWasOverwritten`.

**Later, its time too** (`caveats/73`). A list holds the lengths of its manifests, so it is written after them. A manifest that is newer than its list, by the store's own clock, is therefore a sign at first sight. That costs one more HEAD for each manifest and list. A copied table gives each server one false alarm, which clears all earlier times.
A later list hides the time, but its commit brings a background comparison. So what stays unseen for good is a copy that keeps both length and time. No list has a checksum, and only a comparison of every table at each start of a server would show that. The script now keeps the time. The test's case `unseen manifest of the same length` failed before.
