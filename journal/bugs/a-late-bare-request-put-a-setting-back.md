# A late copy of a request with no header put a setting back

**Fixed in 0.6.0: such a request [must carry `Tidemark-Seen`](../decisions/what-can-destroy-says-what-it-saw.md).** What follows describes 0.5.0.

**Found by** the fix of [`history/06`](a-late-bare-request-undid-a-drop.md), which left it. A copy of `missing_columns: null` switched the guard of values off again. Others put back a build's limit or an Iceberg property, or made or dropped an index of the name's next table.

**Cause.** Nothing remembered such a request, and the notes of dropped indexes went with their table.

**Fix.** `BareRequests` notes the table, the index and the instant that the first copy found, under the table's name and a digest of the request. An equal request is then judged as if it had sent those in `Tidemark-First-Seen`. A repeat after a 503 passes, and so does one that changes nothing. Any other is refused with the header to send. Iceberg clients get a cookie, which stock ones return by themselves.

Refusing every second change of a setting would have needed no notes, but it stops each script that raises a limit step by step.

**Cost.** One put for each such request, and one small object for good. A script with no header that sets an earlier value again, or makes the same index on a table that it has made again, must send one. A trim of the log [once refused a plain repeat too](a-trim-refused-the-repeat-of-a-setting.md).

A tester of the fix found two more that reached the next table: a `clean` with `retain_seconds`, and a deletion by condition that had been rejected, which took rows. Both now leave a note too (`noCopyOfACleanupOrOfARejectedDeletionReachesTheNextTable`).

**What is left.** Scripts repeat one `clean` on one table, so its copy is obeyed there. A copy can also add a column to the next table, or fix its unit. A request whose first copy to arrive is the late one is a new request to every server. Its client never had an answer.

**Tests.** `RepeatedRequestsTest.noCopyOfABareSettingPutsItBackOrReachesTheNextTable` and `ChallengesTest.noLateCopyPutsAPropertyBack`.
The history check's operator already sent the header to drop an index whose name was used before. It now does so for that index's limits too. No judge changed.
