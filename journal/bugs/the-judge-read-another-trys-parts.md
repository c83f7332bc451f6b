# The judge held a refusal against another try's parts

**Found by** the history check with a lost store, once in about 20 runs. A commit was refused for lacking the column `due`, and the judge saw no ground.

**Cause.** The refusal was right: a live row of that key had a value there. The writer's first try had stated its nulls and reached no server. Its second had uploaded the same rows without that column. The judge looked at the first try's parts.

**Fix.** It looks at the parts that the refused call named. So it also catches the opposite case, which it used to excuse.

**Test.** `test_a_refusal_is_judged_by_the_parts_of_its_own_try`. The old judge fails both of its cases.
