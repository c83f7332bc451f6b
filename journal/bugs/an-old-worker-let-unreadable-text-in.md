# An old worker let unreadable text in

**Found.** An outside test of rolling upgrades imported 600 files beside a worker of 0.3.0, and the next scan failed.

**Cause.** The server took a worker's inspection on trust, and that release reads no text.

**Fix.** `InspectionCheck` discards a worker's inspection while any node below level 3 has been heard, and the server reads those files itself. A new field or task would be one that the old node
cannot decode. Waiting for the table's level would slow a new cluster's first import.

**Cost.** During an upgrade a large import runs at one server's speed.

**Test.** `SharedWorkTest.theServerInspectsEveryFileItselfBesideANodeThatChecksLess`.
