# Everyday operations, release 0.1

These runs are of release 0.1.0 and the commits that led to its update. They describe that code, not today's.

```sh
bin/tidemark bench operations --server-heap-mib 3000 --worker-heap-mib 3000 --dir /dev/shm
```

Measured on a quiet AMD EPYC virtual machine with 32 cores and Java 25: one server, one worker and a folder store in memory.
Times are milliseconds: the median of three rounds after one of warm-up, and their range.

Each round makes a keyed table of narrow rows, imports N rows, builds both indexes (not timed), writes N new rows, deletes
N/10 keys, looks one key up twice, scans the 1.9 N live rows, verifies the postcode index and compacts. Row counts and the
verification are checked. Java passes objects and writes straight to the store. HTTP and the command send and receive CSV
through the server, and the command is a new process each time.

| N = 1,000 | Java | HTTP | Command |
| --- | ---: | ---: | ---: |
| import | 8 (7–29) | 9 (8–11) | 507 (505–542) |
| write | 21 (21–25) | 24 (23–46) | 848 (819–917) |
| delete | 22 (16–23) | 15 (8–15) | 788 (772–821) |
| first lookup | 8 (5–8) | 10 (7–13) | 464 (455–509) |
| lookup | 5 (4–9) | 5 (3–7) | 507 (477–513) |
| scan | 18 (18–32) | 17 (14–18) | 513 (478–545) |
| verify | 13 (10–21) | 12 (10–13) | 514 (504–592) |
| compact | 75 (70–92) | 75 (70–80) | 549 (539–572) |

| N = 131,072 | Java | HTTP | Command |
| --- | ---: | ---: | ---: |
| import | 4 (3–7) | 5 (5–6) | 498 (492–516) |
| write | 187 (145–192) | 244 (206–296) | 1,637 (1,572–1,710) |
| delete | 17 (16–17) | 14 (13–18) | 904 (899–953) |
| first lookup | 17 (14–22) | 16 (16–16) | 514 (488–528) |
| lookup | 4 (2–4) | 4 (3–4) | 472 (448–495) |
| scan | 395 (382–397) | 224 (218–276) | 694 (659–700) |
| verify | 61 (57–62) | 71 (68–72) | 574 (550–579) |
| compact | 75 (57–78) | 62 (49–68) | 593 (542–610) |

| N = 1,310,720 | Java | HTTP | Command |
| --- | ---: | ---: | ---: |
| import | 8 (6–13) | 15 (8–38) | 573 (557–601) |
| write | 440 (427–653) | 1,862 (1,775–1,960) | 3,380 (3,194–3,466) |
| delete | 53 (41–56) | 50 (46–66) | 1,381 (1,339–1,432) |
| first lookup | 113 (111–119) | 117 (116–120) | 617 (605–695) |
| lookup | 3 (3–6) | 2 (2–5) | 536 (521–574) |
| scan | 2,609 (2,452–4,984) | 1,316 (1,303–3,251) | 1,692 (1,631–1,825) |
| verify | 465 (400–473) | 640 (611–645) | 1,002 (958–1,020) |
| compact | 382 (327–461) | 562 (521–575) | 949 (910–959) |

The first lookup after a write loads that commit's keys. `tidemark table list`, which is nearly all start-up, took 498 (462–603).

## What indexes cost a writer

The same command uploads a part of 9,000 rows through Java again and again, in turn to a table with no index and to one with two.
These are three runs of `--rows 10 --repeats 1` at `54f60d4`, with a pre-touched client heap of 2 GiB, on 8 cores of a shared machine.
The medians vary between runs more than they differ:

| No index | Two indexes | Added |
| ---: | ---: | ---: |
| 15.4 | 15.6 | 1% |
| 13.7 | 13.5 | -1% |
| 15.2 | 16.3 | 7% |

Parts of over 32,768 rows cost more, since their writer [sorts their entries](../../docs/run-format.md).

## Limits

- Every command pays the JVM's start. For many lookups use one command with `--values-from`, HTTP or Java. The first
  command after a build or an install takes several seconds more, to record the classes that later ones start from.
- One HTTP upload is parsed and encoded by one thread. Upload several parts at once and commit them together.
- The Java client turns a scan into objects on one thread, about a million rows a second.
