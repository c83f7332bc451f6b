# The customer's job at full size

## The question, written before any machine was started

**How long do 240,000 wide files take from `follow` to two ready indexes on 200 worker cores, and where does that time go?** One machine cannot say. The files' own columns take 1.1 TB, and the pieces and indexes 0.6 TB more, where this machine has 80 GB.
Its largest run has 1,200 files, and there the job is mostly round trips and cold JVMs, which say little about a job of minutes.

A borrowed machine has 24 GB of free disk, and disk and network come by the machine. So the smallest cluster has 96 stores of 2 cores, 50 workers of 4, two servers of 8, a main store of 4 and a driver of 8, which are 420 cores.
The stores need about ten minutes to write the table, so the workers are added only then.
