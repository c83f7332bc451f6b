# A test compiled beside other tests

**Found by** a run of the tests with stock clients in a new checkout. `DeltaSparkTest` failed with `NoClassDefFoundError` for a class of `format`.

**Cause.** The first test of Flink builds its connector, and Maven wrote the classes of `format` again in that second. `.ci/run` builds the connector beforehand, but `bin/test` did not.

**Fix.** `bin/test` does so too. It has no test of its own.
