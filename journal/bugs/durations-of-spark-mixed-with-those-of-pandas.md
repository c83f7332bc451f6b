# Durations of Spark mixed with those of pandas

An outside test found it (`journey/09`). Only Arrow's and fastparquet's units were read.

**Fix.** Spark's intervals and pandas' periods have units too.

**Test.** `UnclearInputTest.eachWritersUnitIsKnown`.
