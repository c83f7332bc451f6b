# A seed failed only in a used JVM

**This is open.** It showed once, in `.ci/run` on d5efdb061. The same engine and simulation had passed that run an hour before.

`DeterminismTest.seedsRunTheSameInAnotherJvmAndOnOtherThreads` runs 40 seeds in its own JVM and in a child. The child had no failure, and the test's own JVM had one:

```
child: 40 seeds, 0 failed, 2,207,968 steps, 17.6 simulated hours, digest 4945eebf22b027f7
test:  40 seeds, 1 failed, 2,169,379 steps, 17.6 simulated hours, digest 8338a3b33fc74685
```

The test prints neither the seed nor its complaint, so **a wrong answer is not ruled out.**

**Tried.** 28 fresh JVMs, each with one thread and another size of young generation, all gave the child's digest.

**Leads.** That suggests state which earlier tests leave in a JVM, since their order differs from run to run. The pools of buffers, sorters and workspaces are such state, and the merge's windows have just changed.
`Condition.In.hashCode` and `StoreQueues.ownName` also use identity hashes now. The next step is to make the test print its failures, and to run it after the other tests of its module in one JVM.
