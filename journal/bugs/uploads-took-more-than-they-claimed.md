# Uploads took more memory than they had claimed

**Found by** an outside test of the API. Four uploads of 2 MB under a covering index on a list ended a server of 1 GiB (`api/02`). So did 200 small ones to a table with twelve indexes (`api/09`).

**Cause.** The claim counted a row's other columns once, though each element copies them, and it counted a key once, though a part's writer holds it three times. Each index also took 448 KiB before the first row.

**Fix.** `EntrySize` tells a row's entries before any is made, for the claim and for the writer alike. `MultipliedEntries` makes them a megabyte at a time, and `PartEntries` grows from nothing.
No row is refused for its list. A part goes without an index's entries, and so commits as debt, in three cases: one row's would take over 8 MiB, those of all covering and list indexes an eighth of the writer's heap, or it is on a list and the upload has had 32 parts.
The second also bounds the Java client, which has no account.

**Cost.** An upload with long keys is cut into parts sooner. A client with a heap below 6 GiB gives up covering entries sooner than at the 256 MiB of before.

**Tests.** `LongListsTest.uploadsThatMultiplyAreTaken`, and `LargestInputsTest`.
