# The outside scripts after the redesigns

Someone who had written none of the new code ran as many as fitted into ten minutes, on ed976b13. That is before the two fixes of the witness below.
Each ran once, without its control, up to 15 at a time on 14 busy cores.

## What ran

Of 139 scripts, 137 passed. 104 ran unchanged, and 35 as their [ports](../decisions/ported-scripts.md).

| Area | Passed unchanged | Passed as a port | Failed | No result |
| --- | --- | --- | --- | --- |
| `follow` | 10 to 19 | | | 01 to 09 |
| `lakes`, `sources`, `lagging`, `stress` | All 16, 13, 2 and 4 | | | |
| `log` | 01, 05 to 10 | 02 to 04 | | |
| `stores` | 12, 14, 16 to 18, 20 | 11, 13, 15, 19 | | |
| `caveats` | The other 30 | 04, 06, 09, 10, 30, 33, 37, 38 | 20, 25 | 28, 36, 43 |
| `leads` | 01, 02, 04 to 06 | 03 | | |
| `seeds` | | 01 | | |
| `operator` | 02, 03, 05 | 07, 09, 10, 17, 18, known-01, known-27 | | The other 11 |
| `services` | 01 to 04, 06, 08 | 07 | | 09 |
| `clouds`, `core`, `history`, `index`, `outside`, `tables` | | `clouds/01`, `02`, `06`, `core/11`, `history/08`, `index/03`, `05`, `outside/03`, `07`, `tables/06` | | All others |

A script with no result had not begun, or was still running when the time ended. `caveats/28`, `36` and `43` were among the latter.

**Not run at all:** `api`, `assumptions`, `clients`, `defaults`, `desk`, `engines`, `files`, `following`, `guesses`, `iceberg`, `journey`, `load`, `record`, `reports` and `spark`.

## What failed

Both are wrong answers that failed at 1954b9bf too, and known-bugs/README.md lists them. Our own scripts of those names show the same.

- `caveats/20` got `[8, 9]` for `[1, 2]`, from an imported file that was overwritten during the query.
- `caveats/25` got `[1]` for `[1, 2]`, since `max_lag_ms` does not count a suspension.

`stress/02`, which failed at 1954b9bf, passed: its locked steps took 396 to 507 ms.

## Mutations

| Mutation | Caught by |
| --- | --- |
| `lost-term`, `gap-past-a-fence` | Their stories in `TermsTest` |
| `final-cut` | Seed 3 |
| `final-own-cut`, `final-files` | Seed 6 |
| `final-rows`, `unrecorded-lag`, `tail-part-of-a-key`, `follow-first-deletes` | **No result:** the runs were stopped before they printed one. |

## The last two changes, read

**The absent store of `IcebergCatalogTest`** now refuses every request, where it refused only `get`. The test still demands 500 for a commit, so it is as strict. Neither version has a commit that lands and loses its reply.

**[The fix for a fence that ended a gap](../bugs/a-fence-ended-a-gap.md) left two holes.** In both, the store has lost a successor's whole term, and one failed request lets the deposed sequencer acknowledge a slot over it.
Each has a story in `TermsTest` that failed before its fix.

| Hole | Fix | Story |
| --- | --- | --- |
| The gap ended before the witness's answer was acted on. If a request failed there, the next try did not ask. | 47036141 | `aFailedRequestDoesNotMake…` |
| A failed look at the witness counted as no entry, even in the log's own store. | 51b2d67d | `aFailedLookAtTheWitness…` |

The second fix also moves a ballot's look at the witness into its retries, which would have thrown the same failure again and again. That was found by reading, and has no test.
With both fixes, `TermsTest` and 150 seeds from 880001 passed. Neither has a mutation.

**Still open, by reading:** a look that takes over 500 ms counts as no entry, even in the log's own store (`LossCheck.askHighestWitnessed`). Waiting for it needs a second request when it is overdue, or one stalled listing would hold up commits.
