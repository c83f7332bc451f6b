# Variant keys that differ in case stop a Delta table

**This is open**, as `following/98`. It gives an error, and no wrong answer.

**Found by** following a table that Spark 4.1 wrote with `delta.enableVariantShredding`, whose documents had the keys `Ref` and `ref`. The table could not catch up, since those fields "cannot be told apart".

**Cause.** `DeltaLayout.collect` gives every field of a file an id that ignores letter case, as Delta's names do. It also descends into a variant, whose shredded keys are JSON's, and so may differ in case alone. The reader needs no ids there.

**A fix** should pass over such a clash below a variant. It should not stop descending, since that would change the stored bindings of files that are followed already. The bug was found after the release's code was fixed, so this has not been tried.
