# The steps for a lost slot deleted its fence

**Found by** a tester who followed the runbook (`backups/11`). It said to delete all that is listed before the lost object. That took the only key to the sound slots of its segment, and left the slots of a lost fence. Both tables stayed `damaged`.

**Cause.** The steps asked an operator to work out from names what a log needs, and no test ran them.

**Fix.** `tidemark restored --cut-log` reads the log as far as it can, and deletes only what lies beyond. It refuses before it changes anything if a checkpoint or the first slot is lost.
We first meant to mend the words. But safe ones must tell ballots from fences, find the slots of deposed sequencers, and check the checkpoints first, on a folder and in a bucket.

**Cost.** One option.

**Test.** `LostSlotTest` takes the commands from the runbook, for lost slots, fences and segments, at levels 5, 6 and 7.
