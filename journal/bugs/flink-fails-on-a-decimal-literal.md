# Flink fails on a decimal literal

**Found by** an outside test with stock Flink. It is open (`known-bugs/iceberg/42`).

**How it shows.** `x < 0.5` on a `double` or `float` fails with `Invalid value for conversion to type double: 0.5 (java.math.BigDecimal)`.

**Cause.** Flink's connector passes the literal on as a decimal, which Iceberg Java does not convert. The same query fails with the same message on a table in a Hadoop catalog, with no Tidemark.

**Why it is not fixed.** Flink binds its own copy of the filter, which nothing in a plan reaches. `5e-1` works.
