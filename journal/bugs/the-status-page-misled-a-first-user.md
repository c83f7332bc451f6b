# The status page misled a first user

**Found by** a trial from the manual alone.

| What happened | Cause | Fix |
| --- | --- | --- |
| Under a limit, the time left went from 14 s to 84 s when merging began, beside a false rate. | The estimate knew that a limit charges a twentieth for merging, but only while rows were unsorted. The rate was one over both phases. | The limit counts in both. A rate of merging shows only once two steps of it have been seen. |
| Next and Download lost the keyboard's focus. | A button was disabled during its action, and Next was made anew for each page. | They stay, and are only marked as unusable. |
| A token that matched no table was told to make one. | The page could not tell that from an empty cluster. | `/v1/nodes` says whether the token sees all tables. |
| An empty cluster's page did not lead to an index. | | It shows `follow` and `import`. |
| Servers were listed by address, whatever their `--name`. | | They have their names. |
| Progress was cut off at 1,280 px and on a phone. | Cells never wrapped. | They wrap, and on a phone each index is a block. |
| A healthy start sometimes logged a stack trace. | The warm-up closes its scheduler, whose interrupt could reach the sequencer's thread before the news of its own end. Six of the logs that we searched had it. | An interrupt is no warning. |

**Tests.** `StatusPageTest` covers all but the last, which is a race with no test.
