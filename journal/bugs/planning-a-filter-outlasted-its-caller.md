# Planning a filter outlasted its caller

**Found by** a tester, with `queries/08`. A list of 45,000 values beside 4,000 ranges took about a minute of CPU to plan, on a table of two rows.

**Cause.** For each alternative and index, the list was gone through again for its mean size and its hash. `IndexChoice` had no step at which it could be slowed or ended.

**Fix.** `Condition.In` keeps its mean size, and its hash takes only its length and first value. Each probe is a step. The script's three queries now get their rows within their 10 s.

**Test.** Only the script, since the difference is one of time.

**Cost.** One pass over each list when it is made.
