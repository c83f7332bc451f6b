# What grows in 140,000 commits

Nothing that a lookup pays for should be over 1.5 times as large after 140,000 commits as after 5,000.

## The heap did not double

The first soak reported 627 MB and then 1,244. It read the heap in use some time *after* a collection, under load, so it
mostly counted fresh garbage. A histogram of live objects gives 92 and 107 MB with a cache of 64. The growth is the receipts
that stop a request or a part from committing twice: about 110 bytes a commit, which level off after `request_seconds`.

## The soak hid what did grow

It ran 400 commits a second throughout, so merging was always about 100 runs behind, and that backlog made both stages look alike.
Once lookups left out the runs of unsettled commits, their index reads showed as 2.2 and then 8.3. That was unfair in the other direction:
17 s after the start, two thirds of all keys were still in the tail.

Now the soak is the standard ingest in miniature, with rows, tiers and upkeep scaled together, and it rushes only between the stages. So
each stage follows 5,000 commits at the same pace, and ends on its mark.

| Three servers and a worker on 8 shared cores, once each | Index reads a lookup | Runs | KB written a commit |
| --- | ---: | ---: | ---: |
| Merge four runs in every tier | 6.1 to 9.9 (1.62) | 11.9 to 22.5 (1.89) | 21 |
| **Keep one run in each tier from the fifth up** | 5.8 to 6.8 (1.19) | 21.6 to 27.1 (1.25) | 26 |

The count of runs is noisy, since it includes the small ones that wait for a merge. Playing both policies through 140,000 full commits
gives a mean of 11.1 and then 15.4 runs for the first, and 10.4 and 12.1 for the second (`MergePolicyTest`). Each entry is rewritten 11.7 times in place of 7.8.
Low tiers still wait for four runs: there a rewrite is frequent, and the runs are cached or left out.

## Yielding starved settling

Once upkeep yielded to ingest, a soak ended with 12 million keys, 80,000 commits, unsettled. The floor of upkeep's pace rose only when the tail had many
*keys*, but a round's requests follow its *commits*: the same mistake as [the pause that fed itself](settling.md#the-pause-that-fed-itself). Both now use one measure.
The cause is from reading. The soaks below, also with a worker of 2 cores, kept up.

## Five soaks

A soak with everything on 8 shared cores had a p99 of 3.3 and then 5.5 ms (1.66), with 5.8 and 6.8 index reads a lookup. An older table has more tiers, and a key is in only one or two.
So a server now makes a Bloom filter of a hash run once lookups have read about as much of it as that takes. Filters stored in the runs would have changed the format, and cost every build 2 bytes
an entry. Reads fell to 2.2 and 2.9. Their ratio rose, to 1.3, so filters lower the cost and do not stop its growth.

Each node also got cores of its own, so the better p99 cannot be put down to the filters. Late over early, one run each:

| Commit, seed | p99, ms | Index reads | Runs | Unsettled keys | Live heap | Restart |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `a615629`, 1 | 0.98 (1.4 to 1.4) | 1.35 | 0.54 | 1.22 | 1.21 | 1.13 |
| `02a2c38`, 2 | 0.69 (5.5 to 3.8) | 1.29 | 0.99 | 1.40 | 1.20 | 0.98 |
| `3017e24`, 3 | 1.45 (5.4 to 7.8) | 1.31 | 0.77 | **1.52** | 1.22 | 1.07 |
| `b1c0f7a`, 4 | 0.81 (6.8 to 5.5) | 1.21 | 1.18 | **1.58** | 1.17 | 1.13 |
| `c6741e8`, 5 | **1.53** (7.1 to 10.9) | 1.41 | 1.12 | 1.11 | 1.19 | 1.42 |

The p99 follows the host's other load more than the table's age. The tail is longer late in every run. We guessed that rounds take longer as the table grows
from 50 to 65 million rows, and sampled the tail each second in the fifth run. It is a sawtooth. Its period was 20 to 28 s at the early stage and 24 s at the late one, and its peaks were about 200,000 keys
at both, so there it did not grow. But the first tooth after the rush lasted 42 s and reached 400,000, since the pause after a round follows that round's length. A mean over 24 s holds only one tooth, so one slow
round moves it by half. That run shared its machine with a long build, which killed and restarted five nodes at about the time of the late stage.
