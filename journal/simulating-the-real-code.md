# Simulating the real code

## Problem

The faults that matter take a pause at one exact step, and a real cluster meets few such steps in an hour. The product is
plain blocking Java, and should stay so.

## Options

Only the last was built, so the others have no figures.

| Option | Against |
| --- | --- |
| Model the protocol | It checks the model. All five [bugs found](bugs-found-by-simulation.md) were in what a model leaves out: a shortcut, error paths, a cached state. |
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
