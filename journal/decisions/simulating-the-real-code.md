# Simulating the real code

## Problem

The faults that matter take a pause at one exact step, and a real cluster meets few such steps in an hour. The product is
plain blocking Java, and should stay so.

## Options

Only the last was built, so the others have no figures.

| Option | Against |
| --- | --- |
| Model the protocol | It checks the model. All five [bugs found](../bugs/bugs-found-by-simulation.md) were in what a model leaves out: a shortcut, error paths, a cached state. |
| Write the product as callbacks | Every reader of the code pays, for good. |
| Real threads that pass a baton | A trip through the kernel for each of about 16,000 steps a seed, and a crash has to unwind threads through the product's `finally` blocks. |
| **The JDK's continuations** | An internal API, so it stays in this module. A crash is just never resuming them. |

## Choices

- **The truth is what first landed in each log slot.** The oracle watches the store and not any server, so it knows of a
  commit that nobody was told of, and can judge `refused` and `expired`. The model takes only the order of request ids from
  the log. The rows come from the writers.
- **A second reader checks between steps.** Simulated users read too seldom to see a state that lasts one record. The
  auditor uses the real read path with no faults, and takes a quarter of the CPU. The rest of the profile is flat: no
  method has 5%, and the largest other share is encoding and decoding the log, at a sixth.
- **Each seed uses only some faults.** With all of them always on, little gets far enough to race.
- **Caches keep everything or nothing.** Caffeine's eviction is random, which would break replay.
- **Mutations are patches**, compiled aside. Switches in the product would be a way to turn exactness off.

## A wrong guess

The first ending moved the clocks on by four hours once, and waited for all garbage to go. A fifth of the seeds failed,
because records made after the jump start their own hour of retention. Now the clocks keep racing until it has gone.

## Rules that are a second line of defence

A mutation counts as caught only if the same seed passes without it. Some rules are never reached in the product, because something else keeps their case
from arising: it runs one round of compaction at a time, say, and withdraws a job's tasks when its pin ends. Such a mutation first removes that behaviour,
and 300 seeds must pass with only that removed. A build holds no data files, so the mutations of pins concern settling, compaction, merging and a build's own output.

## What a seed does

It picks a table with no key, a key or a composite key, 1 to 3 servers, 1 to 3 workers, and settings so small that a few
rows make several pieces, segments, merge tiers and checkpoints. Then, for 15 to 40 simulated seconds:

| Who | What |
| --- | --- |
| Writers | Upserts, deletes, imports and registered files, with or without index entries. They hold commits back, abandon them, repeat them, and reuse parts under another id. Some keys share a 48-bit hash. |
| Readers | Scans, lookups and verification, at any instant, in pages, in either order, and sometimes slowly |
| Operators | Build, limit, abort and drop indexes of both layouts, and covering ones; add columns; compact; clean; drop the table |
| Neighbours | In 15% of the seeds, one or two more tables take the same files, are dropped, and are made again, also with new files at old paths. Each has its own model. |
| A source | In 15%, the table [follows](../../docs/following.md) a model of an Iceberg table in place of having writers. That takes appends, every kind of delete, rewrites, rollbacks and expiry, and its catalog goes away. Reads of the latest must be as new as the source. Its schema never changes, and Iceberg's own readers are not simulated. |
| Odd workers | In 20%, one more worker lacks the imported files, sees them changed, runs out of memory, or cannot decode tasks. It stays so after the faults heal. |
| Processes | Crash, shut down, pause for up to 20 s, stall one thread, or have a clock that is up to 2 hours off |
| Network and store | Partitions in one or both directions, 503s, 409s, lost requests and replies, requests that land after their time-out, a 412 for a put that won, half-done deletes, lost runs, data files that are missing for a while |

Then the faults heal. Every build must finish, all debt be paid, lost runs be rebuilt and all garbage go, with no command
but `verify`. Last, all servers restart and must still give the right rows.
