# An upgraded server gave an old follower's guess of UTC

**Found by** [a trial of the refusals](../runs/trying-to-break-the-refusals.md), and shown by `following/79` beside the real 0.5.0.

**Cause.** [A time with no zone](a-delta-partitions-time-was-taken-for-utc.md) was refused where a file is bound. During an upgrade, a sequencer or a worker of 0.5.0 may do that.

**Fix.** Until a follower has checked the table at level 6, each new server looks once at every added file's partition, which the state has as the log wrote it. It refuses the instants that have such a time, and names `--zone`. That takes no request, and lies in `migrate`'s `GuessedZones`.
A file that was removed before the server saw it keeps no such text. Its instants are `unavailable`, and were going to expire at level 6 anyway.

Taking the table from the old sequencer would not do, since an old worker binds files for a new one too. A server of 0.5.0 itself answers as it always did.

**On the way.** The test for such a time looked at all of a partition's values, so a date beside a proper time passed for one. That had only cost a needless second binding, and would now have refused a sound table. It now looks at the time's own value, and the script's table has such a date.

**Test.** `following/79`.
