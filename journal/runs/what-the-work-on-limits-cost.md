# What the work on limits cost the smaller jobs

efe3d10c1 and 0.6.0 ran by turns, three times each, on an idle AMD EPYC virtual machine of 32 cores. The commands are those of [the manual](../../docs/performance/build.md), with the seed 71311 and `--lookup-seconds 4` for the customer's table.
Every answer on that table was right, and its indexes verified. Of the narrow runs we kept only the exit codes, which were all 0. The very first run was 0.6.0's, and waited longest for its host.

| Seconds, in order | 0.6.0 | Now |
| --- | --- | --- |
| 720 files, followed | 15.9, 11.7, 11.4 | 12.5, 12.7, 12.4 |
| Its core-seconds | 157, 120, 117 | 126, 125, 124 |
| 720 files, imported | 9.9, 9.4, 9.8 | 9.4, 9.3, 9.4 |
| 200 million narrow rows, with the import | 13.5, 12.8, 12.8 | 12.7, 12.9, 14.2 |

**The followed job is 0.8 s slower at the median,** so "no slower" is missed for it. We did not find out why. The imported job is 0.4 s quicker, and the narrow one is the same at the median, with one slower run.

## The source's slow writes

| The writes' p99, ms, of 42 to 106 each | In the job, 0.6.0 | In the job, now | In an idle window as long |
| --- | --- | --- | --- |
| Followed | 1,334, 1,186, 1,495 | 2,505, 937, 1,743 | 446, 482, 507 |
| Imported | 1,205, 1,226, 1,116 | 1,153, 1,222, 1,226 | 1,024, 837, 878 |

A tester had set the source's 1.36 s in the job against under 0.1 s afterwards. That later window was too short to meet the source's own slow commits, and one as long as the job has about 0.5 s.
The source's one large expiry also falls on the job's first second, and holds its writers for 0.27 to 0.32 s. **So about 0.8 s is the benchmark's own, and the other 0.1 to 1.7 s is not explained.**
The writers share their process with the gateway, and their MinIO with the build. Each figure is the slowest of fewer than a hundred writes. At [full size](the-job-at-its-limits.md#run-8-followed-1558-s-against-a-limit-of-54), with a thousand writes a side and the table on other stores, the two windows were the same.
