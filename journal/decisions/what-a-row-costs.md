# What a row costs a worker

**The problem.** The full-size job should take 108 s, and its workers were busy for 135. The aim was a third less CPU for each row.
**That was missed: these changes save about 6% of a worker's CPU,** by extrapolation from one machine. This entry says where the rest is, and what did not help.

## Where it goes

Two workers ran async-profiler in a followed job of 173 s, before these changes. Each took 372 core-seconds, which is 590 ns a row for both indexes. The tunnels come on top.

| Part | Share | What could be left | Why |
| --- | ---: | ---: | --- |
| Decoding, hashing, sorting and encoding pieces | 25% | 20% | No loop has over 3%. They are bound by their instructions. |
| Merging | 19% | 12% | Now about 14% |
| zstd | 15% | 15% | A key's hash needs its whole text. |
| The compilers | 10% | 10% | About half is for the request libraries, which pay it back in slower code. |
| Reads, without their bodies | 6% | 6% | About 0.6 ms of the SDK for each, in no one place. A file's five row groups lie 128 MB apart. |
| Serving and fetching pieces | 5% | 4% | Two cleared arrays and two copies could go. |
| Uploads, the disk, and receiving columns | 9% | 8% | Mostly the kernel's copies |
| The collector | 3% | 3% | |
| The start, footers, hand-offs between threads, and the rest | 8% | 7% | |

The third column is our estimate. So **a sixth is about all that this design can shed,** and a third is out of its reach.
**The heap's accounts cost 0.24%:** 91 of 37,204 samples were in `Heap.Claim`.

## How we measured

The machine was a virtual AMD EPYC that others kept busy, on which the same code took from 58 to 129 ns a row. So the versions ran in one process, round by round in turn, and we compared medians of CPU time.
Smaller effects were read from profiles, as samples for each sample of zstd, which no change touched.

- A sort took 12.6 million rows of the customer's columns, as parquet-java writes them, from memory.
- A merge took 30 million entries from the clippings of 2,700 pieces, as at full size. Every version wrote the same bytes.
- A worker's whole share of the sort, 600 million rows in 19,000 reads, went through the S3 client to a stub on loopback. It took 190 to 280 ns a row, where the full-size job has 269.

## What each change gained

| Change | Hashes, ns a row | Postcodes |
| --- | --- | --- |
| Merges before | 29.6 | 26.5 |
| A window takes about 512 entries of each input, where it took 64 or 128. Hashes are dealt straight from their block and sorted in two passes, and a postcode's short runs are joined before they are encoded. | 22.6 | 21.4 |
| A block's bytes are touched before it is decoded | 21.0 | 20.8 |
| Narrow numbers are unpacked two at a time (all three are 30110cb8d) | **19.8** | **20.8** |
| Sorts hash text where it lies in its page (61e366318) | 5% of about 70 | None |

The second line's parts were not timed apart. [Larger windows alone had failed](where-the-full-size-job-lost-its-time.md#what-failed-and-wrong-guesses), and we think that is because a window was then copied and read three more times, outside the cache.
Windows of 256 and 1,024 entries were within 2 ns of 512. With fewer inputs the merge gains too:

| Inputs | Hashes, before and after | Postcodes |
| ---: | --- | --- |
| 16 | 13.5, 12.1 | 11.1, 10.3 |
| 160 | 15.7, 12.3 | 14.0, 11.6 |

It costs a merge of 2,700 inputs up to 40 MB more, which it claims. The first of these commits [broke small runs](../bugs/a-window-took-hashes-it-did-not-expect.md).

**Unique sorted keys first got 6 to 9% slower,** since their windows outgrew the cache and their single ordinals were joined for nothing. A block now also counts by its bytes, and a key's first run is not joined.
From 600 inputs they then took 270, 257 and 200 ns in three runs, against 271, 247 and 176. Two copies of the old code differed by up to 10% there, so a small loss is not ruled out.

Narrow rows are no slower. These are core-seconds of the six warm builds of `bench build --quiet --rows 60000000` on a folder, with the old and new code side by side on the same four cores. They came before that last change, and every answer was right.

| Index | Before | After |
| --- | --- | --- |
| The key | 7.7 to 9.7, median 8.6 | 6.8 to 9.6, median 7.6 |
| The postcode | 7.0 to 9.2, median 7.8 | 6.2 to 8.2, median 7.3 |
| The key, sorted | 23.2 to 26.1, median 24.7 | 22.7 to 26.9, median 24.7 |

The cold first builds took 16.2 and 18.2 for the key, against 17.0 and 19.6, and 11.8 and 11.5 for the postcode, against 10.2 and 11.4. We did not run 200 million rows.

## What did not help

| Try | Result |
| --- | --- |
| Hashing a batch word by word, so that the keys' multiplications overlap | 20% slower. We had taken the hash for bound by its latency. |
| Copying a key of 36 bytes as five words | No gain on `System.arraycopy` |
| Finding the ends of values of one length without waiting for each length | That loop lost 1.4 ns, and the whole sort nothing that we could see. |
| Digits of 12 bits | No gain. By our count a postcode's code has 31 bits, so it takes three passes either way. |
| A copy of the code's table, so that the compiler drops its checks | 3% of the postcodes' sort in one form, and nothing in another |
| Gaps and the check of ordinals in loops that can run on vectors | Under 1 ns, within the noise |
| Starting each partition at another place of its chunk | 20.2 ns against 19.8 |
| zstd-jni 1.5.7 and 1.5.5 | 71 and 69 ns a key, against 66 |
| `UseAVX=2`, `ArrayOperationPartialInlineSize=64`, `FreqInlineSize=325` | Within 3 ns |
| `FreqInlineSize=45` | A third less compiling, and loops a fifth slower: 4% more in all |
| Ten times the second compiler's thresholds | 26 and 30 core-seconds for 30,000 reads, against 23 |
| A young generation of 1,200 MB, or tenuring at once | The collector kept its 1% of the sort. |

**Keeping the SDK from the second compiler** does gain in a job of just this size, and we did not take it.
With `-XX:CompileCommand=MaxNodeLimit,software.amazon.*::*,1000`, `CompileThresholdScaling` at 0.1, and the same for `org.apache.hc`, a worker's share of the sort took 3% less.
But 30,000 small reads took 21 core-seconds against 23, and 200,000 took 62 against 53. So it would make every worker slower that lives beyond about 60,000 requests.

## What was not built

| Design | Verdict |
| --- | --- |
| Ranged reads that pass the SDK by | Perhaps 6%, with its compiling. It would be a second copy of retries, errors, credentials and redirects. |
| Smaller pieces | They take 6.58 and 3.12 bytes a row, where by our count their content is 6.2 and 2.7. A byte is worth about 15 ns with the tunnels, and Rice codes would take over half of that gain back. That leaves under 1% for a new form. |
| Replies of pieces in pooled arrays | About 1%, for a second kind of call in every transport |
