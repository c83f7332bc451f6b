# Idle followed tables rest

**The problem.** In 0.4.0, 1,500 idle followed tables took 3.6 cores, 1,500 threads a server and 2,951 catalog requests a second. Each had a sequencer's thread, five pings and two polls a second, and none could rest.

## The options

| Option | For 5,000 tables | |
| --- | --- | --- |
| Keep all awake, and make that cheap | Cleanup alone is about 200 requests a second, each table stays on two heaps, and a server's death is 2,500 fences (arithmetic) | Built too, since hundreds are awake under load. `open_tables` chooses it. |
| Rest, and visit each table every 30 s | A wake and a rest are 140 store requests, so 23,000 a second (arithmetic) | Not built |
| **Rest with a mark of the source, and compare marks with no table open** | 167 looks a second | Taken |

The mark is in the name of the agenda's entry, so the listing that servers make anyway brings it. A table's turn in the 30 s comes from its id and the clock. So a dead server's tables need no takeover at all: the next home looks at the same times.

**Reads.** Waking a table for each read would have been plainly safe, but costs a fence where 0.4.0 had none. So a read compares marks itself. That makes the mark a matter of safety, with two rules:
it is that of the last look that was *followed*, taken once the follower has stopped, and the read takes the state after its look. The mutations are `resting-mark` and `resting-followed-mark`. No seed has caught the second. `IdleTablesTest` does: it counts the looks until a table rests, and then replays the run with a commit right after each of the last two.
The order of look and state has none. It matters only if a catalog returns to the very same metadata, which the model's rollback never does.

**Polling.** I first meant the gap to be a share of the time since the last commit. For 5 s at p99 on a table that commits each 30 s, that share is a 32nd, and each lone commit then costs over 100 looks, or 2,000 a second under the skew (arithmetic).
The mean gap of the last eight commits tells a busy table from a lone commit, and took about 700 a second.
The price is that a resting table is known to be busy only from its second commit on.

**A failing catalog.** Waking each table whose look fails would turn an outage into a storm. But if none wakes, no metric shows the outage. So one a minute wakes. One failed look is up to four requests, so it misses four turns.

## Figures

`tidemark bench tables`: 5,000 tables in a SQLite catalog, on a folder. Two servers, a worker and the writers shared 3 cores of a busy machine.
These are the last two of three runs, with 50 commits a second. No answer was wrong. A busy table is one of the 164 that commit at least each 30 s on average.

| | Idle | First 2 minutes of commits | Then | After a server's kill |
| --- | --- | --- | --- | --- |
| Cores of all nodes | 0.16; 0.15 | 1.7; 1.8 | 1.8; 1.9 | 1.6; 1.8 |
| Most threads of a server | 51; 52 | 170; 181 | 149; 169 | 481; 594 |
| Catalog requests a second | 167 | 560; 579 | 719; 734 | 731; 736 |
| Store requests a second | 1.6; 0.9 | 3,126; 3,180 | 3,648; 3,638 | 3,225; 3,186 |
| Busy tables indexed, p99 s | | 26; 23 | 1.5; 1.9 | 1.3; 2.0 |
| Any table indexed, longest s | | 49; 31 | 33; 33 | 30; 30 |

The first run measured its busy phase after only one minute, and had a p99 of 14 s. The logs of the run with 49 s showed no snapshot that was followed after more than 33.3 s.
I suspect the benchmark's reader, whose pass over a growing queue could go on with old states. It was changed before the last run.

**A wrong guess.** The first run showed 17,000 requests in one second after the kill, so I made takeovers queue, 15 ms apart and the busiest first. The peak stayed: a sample took three seconds while a server was dead.
Counted rightly it is 5,700, below the 6,300 before the kill. What the queue gains by itself is not measured.

## Threads after a kill

I suspected the dozen loops that each new term starts at once, and meant to ration the timer's threads. Dumps that were taken as the count rose showed none of those.
Of 262 threads, 89 were sequencers with nothing to do: each kept its thread for a second after its fence, and for as long as a background record could wait. The pool had grown by 114 more for bursts of takeovers, at about five threads each.

Now a sequencer keeps its thread only after a writer's commit, and other records wait on the timer. The bursts came from the queue: tables move up as others leave it, so the nth ping let 13n go. It is now 60 ms a place.
With 700 tables and 20 commits a second, the survivor's peak fell from 258 threads to 93, in one run each. That run had both changes, and about 100 and 65 tables to take over.

## Release 0.5.0

One run at 750b2c5e, which has both changes (8c1f7401), with servers of 4 GiB on 4 cores of a busy machine. All 5,491 checks passed. The kernel held 11 million names in its cache, which slows a folder.

| | Idle | First 2 minutes of commits | Then | After a server's kill |
| --- | ---: | ---: | ---: | ---: |
| Cores of all nodes | 0.18 | 1.9 | 1.9 | 1.7 |
| Most threads of a server | 52 | 146 | 128 | 210 |
| Catalog requests a second | 167 | 561 | 718 | 739 |
| Store requests a second | 1.2 | 3,169 | 3,600 | 3,133 |
| Busy tables indexed: p50, p99 and longest, s | | 0.6, 25, 30 | 0.5, 1.9, 29 | 0.5, 1.5, 11 |
| Any table indexed, longest s | | 30.5 | 35.2 | 30.1 |
| A read right after a commit, p99 ms | | 382 | 176 | 195 |

The peak of threads after a kill fell from 481 and 594 to 210. The longest delay missed the goal of 35 s by 0.2 s. A resting table's turn accounts for 30 s of it, and I did not find where the other five went.

## Just after idleness

The goal of 5 s cannot hold for a table that has just turned busy. Any of the 5,000 may, and only a look tells, so it would take 1,000 requests a second where the goal for idle tables allows 200.
A quick sweep of all tables once many have stirred would help only where a whole lake starts at one moment, as the benchmark's does, and would load the catalog just as its writers do. It was not built. Events from the catalog would be the cure.

## What else turned up

- The first idle run made 145 store requests a second, nearly all within one second. I put that down to the five-minute round of staged creations, which deleted their entries one by one. Each `follow` also listed them all, which was a quarter of a server's samples. An entry now goes when its table gets its name.
- A scrape of `/metrics` counted as a use of each followed table, and so would have kept all awake.
- A standby visits by a listing that is up to 10 s old, and would have woken a table that had just rested.
- The background comparison was due 5 to 15 minutes into a term, which a table that rests never reaches. A small one is now compared before it rests, once in each retention.
- With shared pings, two readings of a silent sequencer's log could follow each other at once, and a busy one seemed to have stopped. `SuccessionTest` caught that. The gap had been a side effect of the old loop, and is now a rule.
- A table that had lost both copies of a page was loaded again five times a second, with all its other pages. It now pauses for 20 times as long as the try took.

**Left.** A server keeps the last metadata of each source that it looks at. A table whose source has a `problem` stays awake.

**Tests.** `IdleTablesTest` holds the budget, and `SourceReads.restAndWake` is in the random runs.
