# A test of Flink raced with its job

`FlinkTest.aKilledJobRestores…` killed its job once 1,000 of 4,000 rows were committed. The source made them all in 10 s, so on a few busy cores the job had ended first, and the test failed on its own check of that.

A source that blocks would also block the checkpoints, and one that reads files never ends, which would lose the commit at the end of input.
So the sequence now has 100,000 rows, which the first job cannot make at its 400 a second before the test's wait has run out. It is killed at the same 1,000 rows, and the restored job makes the rest faster. Every assertion is as before. One run took 97 s on three cores of a busy machine.
