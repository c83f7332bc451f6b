# Slow spots of everyday operations

`bench operations` first ran at fda238d. All figures here are from a machine at a load of 40 to 70, and the runs before and
after a change had different shares of it, so only large steps mean anything.
[Operations](../runs/operations-0.1.md) has the present figures.

## Start-up

Every command took about 2 s, for work of 10 ms. `table list`, medians of seven, alternating:

| | Wall | CPU |
| --- | --- | --- |
| At first, with no class archive | 2.41 s | 4.11 s |
| Reading only the chosen command's options, and no root certificates for plain HTTP | 1.91 s | 3.22 s |
| Also only the first compiler, and the serial collector | 1.57 s | 2.07 s |
| **Also a class archive, recorded from a rehearsal of the commands** | 1.14 s | 1.55 s |
| JDK 25's ahead-of-time cache in its place | 1.26 s | 1.87 s |
| That cache without class linking | 1.27 s | 1.71 s |

We expected the ahead-of-time cache to win clearly. It was no better within the noise, and took longer to make. Picocli is
compiled for Java 5, and the JVM leaves classes that old out of the archive and of the linked cache, so it is still loaded
from its jar: about a third of what remains. The launcher takes the archive and the first compiler, and leaves the
collector alone. An archive recorded from `--help`, which it had before, gained nothing for commands that talk to a server.

## Writing

The JDK's parser took 700 ns of the 1,155 ns that reading a CSV row cost, for the row's one timestamp. The usual form now
skips it, and a test compares the two on 20,000 valid and broken texts.

A long input was one part after another on one thread: 3.0 s for 1.3 million rows through Java, and 12.9 s through the
command. With parts of 131,072 rows, four at a time, it took 0.7 s and 4.3 s (on 32 cores, where the first run had 8). The
price is more and smaller files, which compaction then joins.

## Scanning

On a quiet machine the slowest operation was the scan: 2.5 s for 2.5 million rows as CSV. A profile of the server gave 42% of its
samples to making text and 25% to decoding Parquet, both on one thread. Making the text of batches on several threads halved the
time over HTTP (dcafee3 against 7cb6c73). Through Java it changed nothing, since there the client's one parsing thread is the limit.
