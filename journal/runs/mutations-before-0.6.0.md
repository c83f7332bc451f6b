# The mutations and seeds before 0.6.0

Most mutations had not run since the redesigns. All 348 have now been caught, and none had lost its mechanism. No seed failed on unpatched code.

| Commit | Caught by a seed | Caught by a scripted test | Fresh seeds that passed |
| --- | ---: | ---: | --- |
| faa75eaed | 125 | 100 | 200, from 5,000,000 |
| The same with the new queries below | 3 | | 150, from 5,000,000 |
| facf3d937, before its last rebase | 107 | | 300, from 5,001,000 |
| From 5e6eb232f to f63bdf80a | | 7 | 1,200 on the last, from 5,002,000 |

Each mutation counts once, where it was first caught. The other six were new, and were caught on [the frozen commit](#the-frozen-commit).

## How they ran

A new JVM does half a seed in a core-second, and a warm one about three times that. On four cores `bin/simulate mutations` would have taken many hours, so we used its patches with a driver that was not kept:

- One JVM redefined each mutation's classes in turn, and put them back. Three that change a class's shape ran in JVMs of their own.
- On the third commit each mutation got only seeds of a shape that can meet it, such as a followed table or a numbered log. Most mutations of following that 20 plain seeds had missed then fell within a few seconds.
- There a failing seed was run again in the warm JVM without the mutation, and with its groundwork alone if it has any. The command runs 300 seeds on the groundwork, so our control is weaker. On the first commit only seeds with groundwork were run again, and the first 150 seeds passed with no mutation.
- Scripted tests ran under JUnit's launcher with no Maven.

Three attempts at this failed. The JVM crashed when a redefined class had not yet resolved its nest, and again when a redefinition was allowed to delete methods. It also refused to put a class back once its constant pool had been merged with another compiler run's.

## Queries

Random queries seldom had the order of a ready index together with a small limit, or a filter on the text under an index's function. Half of the queries that begin with a ready index are now made to suit it, and two tags differ only in case.
Seed 1 then caught `query-ties`, seed 5 `query-group-pages`, and seed 12 `query-function`.

## Seven that seeds did not catch

Each now names a test, which passes with the rule and fails without it. They are no longer tried on seeds. The command would have tried 20,000 before it gave up.

| Mutation | Seeds tried | Test | What it takes |
| --- | ---: | --- | --- |
| `untouched-late` | 2,300 | New, in `UnreadableObjectTest` | A file that settling left behind, which the key's index then covers, and a later write to another file only |
| `follow-confirmed` | 1,300 | New, in `CutOffSequencerTest` | A restore of the source. After a plain rollback the deposed follower wrote a record in each of our tries, and so found out. |
| `repair-ordinals` | 300 | New, in `RunPatchTest` | An expired file between two of one task |
| `resting-followed-mark` | 300 | `IdleTablesTest` | Its groundwork made random runs rest more often, but hid it from this test, and is gone. |
| `deletion-carried` | 300 | `DeletionTest` | |
| `copies-stay` | 300 | `PanelTest` | |
| `confirmed-damage` | 300 | `OddWorkersTest` | |

The rarest that seeds did catch were `writer-checkpoint` (seed 2924), `follow-hot-debt` (2489), `second-witness` (1289), `markers-merged` (1113) and `merge-dropped` (944). Those numbers hold only for that commit.

## The frozen commit

On 87128ad1f we ran all 113 scripted mutations again, and the 46 of the other 235 whose classes had changed since faa75eaed. The other 189 were not run again.
As they stood, 112 and 45 were caught. Both exceptions were faults of the mutation, and are mended since:

- `name-recorded` passed its test, since [a name now depends on its snapshot alone](../decisions/a-name-outlives-the-steps-to-it.md) within a block. It now names the test in which other records pass that block, which catches it.
- The groundwork of `follow-late-record` failed by itself at seed 31, which passes on unpatched code. It forced the way of level 5 on a table at level 6, whose follower then never caught up. It now holds the level down, and follows a table in every seed. Seed 2 catches the mutation, and 40 seeds pass on the groundwork alone.

## The budgets

Every budget of the design has a test with its number, but for [a commit through another server on AWS](../decisions/the-way-to-a-commit.md#why-the-budget-is-six-through-another-server).

| Budget | Test |
| --- | --- |
| Taking in and two builds; a row of a mapped file | `BudgetTest`, `FileMapTest` |
| 25 round trips to the first task | `StartBudgetTest` |
| Ten times the workers | `ManyWorkersTest`, which counts the workers that take part in place of CPU |
| Commits; a locked step; a fresh read | `CommitBudgetTest`, `LogBudgetTest`, `FollowedLookupBudgetTest` |
| No pass over all files | `NoPassOverFilesTest`, `CheckpointPagesTest`, and now a takeover's requests in `ManyFilesTest` |
| Erasing one person | `ErasureBudgetTest`, on a small table |
| A file's heap | `FileBudgetsTest` |
| An idle table | `IdleTablesTest`. It took its 30 s from the product's constant, and now states them. |

Only the commit through another server is counted both on one machine and on several.
