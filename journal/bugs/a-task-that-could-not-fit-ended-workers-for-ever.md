# A task that could not fit ended workers for ever

**Found by** reading [the fix for killed workers](killed-workers-failed-a-build.md), and by a tester with `builds/02`. A task that exhausted a heap outside its accounts was tried for ever. It also kept its riders, so a dropped index went on ending the workers of a sound one.

**Cause.** To a server, an exit for lack of memory looks like a spot machine's end. And `Ticket` made its task only once.

**Fix.** A death counts only with evidence.

| Source of evidence | Verdict |
| --- | --- |
| Catch the error and report it | No Java code runs under `ExitOnOutOfMemoryError`. |
| The heap's use in each poll | One large array ends a worker between two polls. |
| The JVM's `OnOutOfMemoryError` renames a file with the worker's name, and the next worker reports it | Chosen (`ExitNotes`) |

`Exhaustions` blames a task only once all other owners' tasks on that worker have succeeded elsewhere, and the reporter first makes sure that only one server has any open. Three such deaths fail the task, or five if a node has yet to try it. Its owner's next tasks fail at once for ten minutes, so the build's inquiry ends no more workers.
A task is made anew after a death or a failure. It then has no riders, and those sort their stretch by themselves. A pass that is `too_large` with riders is run again without.

**Tests.** `ExhaustionsTest` and `SharedPassTest`, which were not run without the fix. `builds/90` restarts real workers of 40 MiB, each under a new name. Its index failed with the reason after seven exits.

**Cost.** After any death, the riders read that stretch again. A worker writes one small file as it starts.

**Open.** A node of both roles loses its board with its worker, so it only pauses such a task. A machine that is replaced, or that loses its temporary folder, reports nothing. Settling and compaction have no owner to fail.
