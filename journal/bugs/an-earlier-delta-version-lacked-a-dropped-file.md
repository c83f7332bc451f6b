# An earlier Delta version lacked a dropped file

**Found by** reading, and shown by `following/78` on the real 0.5.0. Level 4 dropped a file for another spelling of its path, and the source really removed it later. After the upgrade, the version between gave no row where it has one.

**Cause.** The upgrade compared only one version with the source, and took its verdict for all earlier ones. But a fault ends when the source removes the file, so a sound version says nothing of those before it.

**Fix.** The follower puts all that an earlier release followed in doubt, by the record that it already uses after any difference. Each version is `unavailable` until its own comparison, newest first, and expires if it differs or the log no longer has it. The count of added files in `Mirror`, which stood in for this, is deleted.

| Option | Why not |
| --- | --- |
| Expire all earlier versions | No table shows whether it has been at level 4, so every sound one would lose its history. |
| Compare only the oldest too | A file can be dropped and removed between the two. |

**Cost.** One listing of the source for each retained version, once, with no footers. The work pauses after each ten minutes. It was not measured on a large table.

**Tests.** `following/78`, whose control keeps all its versions, and `following/77`, which now waits for the verdict.
