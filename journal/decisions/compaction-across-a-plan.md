# Compaction across a plan

Two ingest runs on the wide table failed a check of the benchmark: with the writers stopped and the debt at zero, some lookups again read files directly. The answers were right.

Only three records add debt: a commit, a discarded run and a compaction. A round of compaction fixes its list of indexes when it starts, and can outlast a whole build.
`RaceReportsTest.aCompactionThatBeganBeforeThePlanBringsNoDebt` holds a compaction while two indexes are built, and showed debt after it. I did not repeat the two runs,
so that this was their cause is inferred.

| Option | Verdict |
| --- | --- |
| Let the benchmark wait for running compactions | The check was right: a user would see the same slow lookups, on files of up to 512 MiB |
| Have the final check wait for them | A build would wait for work that it does not need |
| Refuse such a compaction | It wastes the round |
| **Index the output before it is recorded** | Chosen (`8fd4a27`). It is the task that paying the debt would run, only earlier. |

The state machine is unchanged. A plan that lands between the last look and the record still makes the file debt, which the build's final check then sees.
