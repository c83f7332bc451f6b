# Stores that limp

## The problem

An object's name decides its store by a hash, and a part is two objects. With two upload stores, three parts in four touched any one
of them. So 503s from one store for 8 s paused all commits for 9.8 s. A sequencer that alone could not reach a store kept its table,
because pings asked only whether its log put had stalled for 5 s.

## Passing a store over

| Option | Against it |
| --- | --- |
| Name the store in the location | A new stored format, and a new rule for every reader. |
| Have the servers tell writers which stores to avoid | A writer's own way to a store may be the broken one. |
| Draw random names until both objects hash to well stores | Chosen. Readers need no change, and with two stores it takes four draws on average. |

A mark that simply expired would be useless: a writer commits every 30 s, and would have forgotten each time. So real requests set
the mark, and only a probe in the background clears it. A part of up to 16 MiB stays in memory until it is stored, so the write that
discovers the trouble moves too. That costs a copy of its bytes, and is done only where there is another store.

The first version watched only an upload's finish. A full folder fails in the writes before it, so the store looked well.

## Giving up the table

| Option | Against it |
| --- | --- |
| Resign after seconds of store errors | If the store fails everyone, the table goes round and round, and the commits that would have worked stop too. |
| Put the trouble in the reply to pings, and let followers judge | It works for each table apart, and the server never learns that it should leave the balancer. |
| The ailing server asks the others to try that store, and stands down while one can | Chosen. Only a well server says yes, so they cannot all stand down. |

Reads, writes and log puts are judged apart, since quick reads would hide a full disk, and quick uploads a slow log. With two
servers in one process, the table moved and the stuck commit ended within 4.5 s when the sequencer was cut from an upload store, and
4.7 s when its log puts took 4 s (`StepDownPolicyTest`, one run each, set-up included).

### One comparison proves nothing

A verification of 30 billion rows made one store slow, and all three servers gave the table up within ten seconds. A busy store answers some probes quickly and others slowly, so
each server soon saw its own fail and another's pass. The main store was worse: a server did not probe it at all, since a probe makes no log put. Four rules replace the single comparison.

| Rule | What it prevents |
| --- | --- |
| The server must lose four comparisons in a row, or two if the store fails | A move by chance |
| It probes every slow store itself, unless the slow requests are log puts | A move because its own requests are the large ones |
| A server whose probe was bad does not vouch for that store for 20 s | A run of luck in a long overload, and a move when a store comes back for all |
| A server does not stand down for the slowness of a store that another has asked about within five minutes | A second move, when the slowness comes with the work |

Longer thresholds alone would only have made the moves rarer. The price is about 1.5 s more before a justified move, and that two of three servers with slow links to one store keep their tables.

`/health` stays at 200 for a store that can be passed over and fails everyone alike. A 503 there would take every server out of
the balancer, and so stop the commits that passing over had saved.

## An overdue log put

Abandoning a put is not possible, since it may still land. But all copies hold the same bytes, so the sequencer sends another after a
second and takes the first answer. The mutation `overdue-put` takes silence for success, and the first seed catches it. The rest of this
page decides only speed, so it has no mutation.

## The failover check

One run with `--store s3 --slow-upload-store --rate 1` and a million rows, on a busy machine, made four kills and four freezes. Commits paused
for 1.2 to 2.5 s and lookups for at most 0.92 s, and all 5,450 answers were right. That is a tenth of the check's usual rate.

## What is left

Objects that already lie on an absent store cannot be read, so a round of settling or compaction that needs one waits for it.
