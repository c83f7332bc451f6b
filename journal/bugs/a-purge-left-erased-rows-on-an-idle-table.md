# A purge left erased rows on an idle table

**Found by** an outside check of a recorded history.

**How it showed.** `compact --purge` and `clean --purge` returned 200 again and again, and deleted rows stayed in the store until the next write.

**Cause.** A round of settling with no commits still moves the log's instant. An output that landed during it kept the older instant, so compaction skipped it, and no round came for it because no commit lay in the gap.

**Fix.** The rule of [the upgrade's loss](an-upgrade-from-the-first-release-lost-rows.md): what counts is whether a commit lies in the gap. It costs nothing.

**Test.** `CompactionPlanTest.anOutputThatMissedARoundIsCompactedAgainUnlessThatRoundHadCommits`.
