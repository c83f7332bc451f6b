# The restore command deleted a lake

**Found by** a tester, with `backups/04`. A lake lay beside the store's folders, and the manual's `rclone sync` deleted it, since the backup lacks it.

**Cause.** The manual took the whole bucket or folder for Tidemark's, which nodes never did.

**Fix.** The command names Tidemark's objects. Whole folders would not do, since people call their own `tables` or `log`, so it goes by the form of an id. It also checks that its source is a finished backup, as a mistyped prefix would have emptied the store. The copy of a stopped cluster has the same limits, and a trial needs an empty place.

**Test.** `BackupTest.noStepHarmsWhatIsNotTidemarks` reads the steps from the page. It also fails if a store has an object that they leave out.

**Cost.** The command has eight lines.
