# Short terms starved erasure

**Found by** reading the timers, after retention had stopped counting downtime.

**How it showed.** In the simulation, with every server killed each 40 s, no instant expired, the log was never trimmed, and no run was rewritten.

**Cause.** Ages were first noted after a minute, in a round that came after two. The timers for trimming and for the first full round began again in each term. A resting table gained age only from a visit on, in the process that made it.

**Fix.** A new process notes its ages after 4 s, and then at doubling intervals, so at least about half of each life counts. It visits a resting table at doubling intervals while the stamps call something old that the ages do not. Overdue runs are rewritten early in each term. The log's age is that of its oldest slot, where a wrong clock can only trim it early.

Downtime still does not count: on one machine only the wall clock could tell it.

**Cost.** About five more notes for each table in a process's first two minutes, one listing and one read of a slot in each term, and up to nine more visits to such a resting table after a restart.

**Test.** `ShortTermsTest`. The sooner visits have no test of their own.
