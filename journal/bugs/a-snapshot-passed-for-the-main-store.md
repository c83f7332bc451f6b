# A snapshot of a disk passed for the main store

**Found by** reading the fix in [a copy of the main store](a-copy-of-the-main-store-deleted-live-files.md). It was shown in a test, and not on two machines.

**Cause.** An owner was known by its path and by its claim's size, time and inode. A snapshot of the disk keeps all four, so its nodes changed the original's further stores with no bid.

**Fix.** A folder's owner record also has the kernel's boot id and the folder's device number. A snapshot must then bid, and the original's running nodes turn it down.

The machine id would not do, since it is cloned with the disk. Host names differ between the containers of one machine.

**Cost.** With a main store in a folder and further stores, the first start after a reboot takes 6 s more.

**Limits.** As with any copy, a snapshot takes the stores over if no server of the original runs. A clone of a running machine's memory has the same boot id.

**Test.** `TenancyTest.aSnapshotOfTheDiskAtTheSamePathOnAnotherMachineIsRefusedWhileTheOriginalRuns`.
