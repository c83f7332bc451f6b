# Commit p99 during a build, in six set-ups

## The plan, written before the first run

Each run takes 2,000 writes on each side and at least 20 cycles, which is the least that gives a verdict. The standard ingest makes 6.7 writes a second, so a run takes about 13 minutes, and six fill the time that we have.
No run is lengthened or repeated because of its result. The seed is 31 and the window 8 s. MinIO with narrow rows goes first, since it was the worst.

The first run was stopped after five minutes and four cycles, before it had printed any latency. With the script's 30 million rows a build took 15 to 28 s, so 20 cycles would have taken 25 minutes. Narrow tables begin with 10 million rows from here on.
